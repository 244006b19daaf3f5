# Other machines

Status: current

Gateways are small ARM boards, and blindmesh had only ever been run on x86-64.

## 32 bits

An object of 4 GiB had once panicked on armv7. That was said to be mended, but no 32-bit program had been run since.
`testing/platforms/test_over_4_gib.py` runs one under qemu as gateway, archive and analyst. The bytes came back right: compressed (13 minutes on a
busy host), uncompressed (27 minutes), and as a watched file that grows (11 minutes). I had expected a truncated size, and found none.

What it did find has nothing to do with 32 bits. Nothing else had had an object that takes minutes to copy between archives. Such an object
travelled twice or more, and a healthy archive was accused. See [long copies](long-copies.md).

Clippy's `cast_possible_truncation` gave 222 warnings, 101 of them for casts to `usize`. Checked casts would each need an error that cannot happen,
and an `allow` on each would teach people to add more. So there is one function, `saturating_usize`: what does not fit stays larger than any buffer.
The lint is denied in every crate of the product, and extending it found no size that was cut. The codec for columns has some 60 warnings, nearly all from
bit-twiddling inside one block, and is held to the frozen vectors on armv7 instead.

## A small gateway

One feature, `full`, and not one for each of the five parts. Five would make 32 builds, of which we would test two. What is left out is
still parsed, so as to say so. A folder that has a bucket is refused, or what had moved there would be taken for lost.

| Static armv7, stripped | MB |
|---|---|
| Everything, release profile | 26.2 |
| Without `full`, fat LTO, `opt-level = "s"` | 12.0 |
| `"z"` | 10.6 |
| `"z"`, `panic = "abort"` | 9.3 |
| `"z"`, Thumb instructions | 8.05 |
| **`"z"`, Thumb and abort** | **7.0** |

I guessed that leaving parts out would be enough, since it had given 6.2 MB at the first release. The program has grown since.
Abort is bearable because nothing catches a panic in order to go on, and a folder survives `kill -9`. Saving 4 MB of rows under qemu took 0.54 to 0.63 s of CPU, against
0.52 to 0.56 s for the full build. That says little about a real board.

## Packages

`build-deb.sh` needed only qemu to run a foreign program for its man pages, so `cargo-deb` would have been more change and not less.
Zig compiles the C and links for every target, and comes from PyPI. The first wheels installed a program called `blindmesh-x86_64`;
`test_packages.py` caught that.

## The linker's allocator

A later run of the test of 4 GiB failed: the armv7 archive could not allocate 1.6 MB as it began to serve the object. I took the static programs to have musl's
allocator, but Zig 0.17 links its own. That one keeps a list of free blocks for each thread and never gives a small block back, which suits
badly an archive that reads on one thread and sends on another. Every other test of memory uses glibc, so none had met it.

| An archive's memory, MB | Zig 0.17.1 | Zig 0.15.2, which has musl's |
|---|--:|--:|
| x86-64, after serving 1 GB to an analyst | 118 | 34 |
| x86-64, after serving 4 GiB to a slower archive | 698, and still growing | 18 |
| armv7 under qemu, with qemu's own 40 or so, after 40 s of serving an analyst | 210, and still growing | 90 |

Each is one run, on tmpfs, where every read goes to another thread as it does from a cold disk, and the two columns are of different commits. So Zig is held at 0.15.2, and a test bounds a static archive's memory. An allocator of our own choosing would
free us of the linker's, but would be one more crate in every build.

The failed allocation itself was not seen again with the old program, in one shorter run. Thousands of scattered blocks of 64 kB can leave no larger gap in 32 bits of
addresses, which would explain it, but that was not shown. With musl's, an armv7 archive took 4 GiB and served it all to an x86-64 analyst, and stayed under 100 MB.
The three tests of 4 GiB, whose gateway and analyst are armv7 too, have not been run since the change.

## Windows

Four crates asked the system for things in their own ways. Now `platform` does, with the same items in `unix/` and `windows/`. A trait would have checked
that the two agree, but so does compiling each, and there is never a choice to make while running.

**Reaching the running node.** Loopback TCP lets in any user of the machine, unless we invent a secret and a handshake. Windows has Unix sockets, but
tokio does not offer them there. So it is a named pipe. Pipes are in no folder, and anyone can make one of any name, so ours has a
random name and an access list of one, and a command checks its owner before it sends anything. A pipe cannot be closed one way, so the end of a command's input is now a frame.

**Names.** Refusing `12:30.csv` would have made ordinary loggers' files unreadable, and replacing `:` with `_` lets two names meet. Percent escapes keep
names apart, and change a `%` only where it looks like an escape. Case is different: an escape that depends on which other names exist would move a file
between runs, and escaping every capital would spoil every name. So the later name is refused. The check that a run does not write one file twice was not enough,
since a second run starts afresh. Windows is now asked how the name on the disk is spelt.

**Telling a current copy.** NTFS keeps time in steps of 100 ns, so the six digits that carry a copy's version would have been rounded, and every file
fetched each time. They now span 100 ms there. An alternate data stream could hold the whole fingerprint, but wine could not have tested it.

**The target** is `x86_64-pc-windows-gnullvm`. The `-gnu` one needs MinGW and two start-up objects that building the standard library from source does not make.
This one links with the Zig that we had, and needs only libraries that come with Windows 10.

One node under wine logged that it had stopped, and then did not exit with 0. The test did not yet print the code. It has not happened again, in 389 starts
and stops on a host with five times as much work as cores. wine kills a process that takes half a second to vanish after it has ended, which would explain it, but that was not shown.

The demo, too, exited with 1 under wine once, on the same busy host, and that test did not yet print why either. Twenty more demos passed, several at a time,
and so did 213 starts of a node with `status` asked meanwhile. The cause is not known.
