"""A logger of numbered rows, which pauses so that its gateway sees the file grow."""

import time


def rows(first, last):
    return b"".join(b"%04d,1.%03d\n" % (row, row % 1000) for row in range(first, last + 1))


def append(path, data):
    with open(path, "ab") as file:
        file.write(data)
    time.sleep(0.4)
