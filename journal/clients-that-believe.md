# Clients that believe

Status: current

**The problem.** S3's clients have no warnings, and each has its own way of taking a refusal or an old answer for success. The options that lost were only argued, unless they say otherwise.

| For | Option | Why it lost, or won |
|---|---|---|
| An old ETag | Always answer 412 | A query over hundreds of growing files would nearly always fail. |
| | A lease that each read renews | A client that polls would keep its old file for ever. |
| | **Ten seconds, and then only bytes that the tag has not read, while reads go on** | Chosen. It ends after ten minutes. A stale cache can pass once within those, beside another client's query. |
| A move between two pages | Page through one snapshot | A client may keep a token for as long as it likes, and a snapshot holds up the catalog's log. |
| | Fail at any news | A busy station could never be listed. |
| | **A hash of the files that have moved back across the page's end** | Chosen. Files move only within a station. Each page of several looks twice through that station's watched names before it, which was not timed. |
| A folder that s3fs may not list | List the known names, and refuse their reads | A pattern that matches none of them would still succeed without the lost file. |
| | Another status or code | s3fs makes an `OSError` of each, and its walk passes over those. |
| | A 200 that is no XML | Built first. botocore turns that into a 500, which s3fs passed over as before. |
| | **A 200 with the reason in the place of a date, for aiobotocore alone** | Chosen. It is ugly, but the exception quotes the reason. |
| A CSV file that DuckDB opens twice | Raise if it has changed | A query with `union_by_name` over growing files would seldom end. |
| | Give the earlier version at `open` | A user's own `open` after a query looks the same. |
| | **Go back to it when the size is asked for** | Chosen. Only DuckDB asks that of a URL that it has just opened. |

## What is left

A plain `GET` after a listing looks like a fresh read, unless it comes on that listing's connection. The older `ListObjects` has no room for the hash in its marker, so the node keeps it.
`ListObjectVersions`, and a listing that has odd keys, have no such check between two requests.

s3fs sends only the start of a pattern, up to its first wildcard. Beside a doubt about `weir`, `g*/level.csv` and `ga/**` were tried, and both work.
`*-7/level.csv` would send the same request as `*/level.csv`, which must be refused.
