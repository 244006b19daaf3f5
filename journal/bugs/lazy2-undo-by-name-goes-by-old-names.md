# lazy2: `retract --undo NAME` restored only the versions that the laptop had listed

**How it showed.** A model that tested lazy laptops found it. An older version came back alone, and every reader took it for the latest.

**Cause.** The command looked in the laptop's catalog, and asked no archive.

**Fix.** It checks the station first, and is refused as [a retraction](lead7-retract-by-name-with-no-link.md) is.

**Cost.** It fetches the station's names.

**Test.** `undoing_by_name_restores_versions_that_the_laptop_had_never_listed`.
