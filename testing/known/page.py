"""A node's dashboard, as text."""

import html
import http.client
import re


def words_of(address: str, path: str = "/") -> str:
    line = http.client.HTTPConnection(address)
    line.request("GET", path)
    return " ".join(html.unescape(re.sub(r"<[^>]*>", " ", line.getresponse().read().decode())).split())
