# W177: `import` of two files in one stream took only the first roster

**How it showed.** A tester of operators' tools ran `cat *.courier | blindmesh import -` on a gateway. It exited 0, and had not taken the removal in the second file. That breaks P67 and P108.

**Cause.** A file has its letter twice, so `import` skipped every letter once it had taken one. And the first file's end stood for the second's too.

**Fix.** Every letter is taken. An entry after an end begins another file, which must have its own roster, objects and end (`Tally::begin_another_file`). A file that was cut exactly between two entries, and is followed by another, is still not called cut short. All that the stream has is taken then too.

**Test.** `each_of_two_files_in_one_stream_is_taken_and_checked` found the removal not taken without the fix.

**Cost.** An import merges a file's letter twice.

**Attacked.** About 20 streams, joined, doubled, cut, rotten or from a removed machine, all exited rightly. One that has the importer's own file now stops there, with exit 1.
