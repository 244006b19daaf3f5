"""S3 lists a key that has a carriage return with a line feed instead, so pyarrow and other clients get 404 for a listed
file.

A script with Windows' line endings uploads `level.csv\\r`, and a Mac's folders have `Icon\\r`. Unless the client asks
for URL encoding, the listing has that byte as it is, and every XML parser turns it into a line feed. Amazon writes
`&#13;`.

It breaks P33 ("under its true name"). Right: each listed key reads. With --control the key is plain.
"""

# Play: 5 s, race

import pyarrow.fs
from _client import start_s3
from _mesh import FAULT, bm, mesh, serve_s3, verdict

mesh()
serve_s3("gauge").put_object(Bucket="blindmesh", Key="level.csv" + "\r" * FAULT, Body=b"1,2\n")
bm("gauge", "sync")
address, key, secret = start_s3()
s3 = pyarrow.fs.S3FileSystem(
    access_key=key, secret_key=secret, endpoint_override=address, scheme="http", region="us-east-1"
)
(listed,) = s3.get_file_info(pyarrow.fs.FileSelector("blindmesh/gauge"))
try:
    answer = s3.open_input_file(listed.path).read()
except OSError as error:
    answer = error
verdict(answer != b"1,2\n", f"{listed.path!r} is listed, and gives {answer!r}")
