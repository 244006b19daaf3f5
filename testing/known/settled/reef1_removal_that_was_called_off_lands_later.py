"""A removal that was cut short, and then called off as the error says, lands later and leaves two archives of four.

One admin retires an archive, and her laptop loses its link or its power just after it has signed. Its notice stands, so
another admin's `remove` of a second archive is refused: "If that command was cut short, `blindmesh drain a0 --undo` calls it
off". He runs that, and then his removal, which counts on a0. At her laptop's next sync the first removal arrives all the
same. Nobody gave `--force`, yet a confirmed file has two copies, and half of the list has gone.
It breaks P27, Q27 and Q32.

The cause: `Admin::drain` (node/src/admin/shares.rs) ends the notice with `Roster::end_notices_of` (roster/src/notice.rs),
but nothing ties the removal to its notice. One that is signed already holds whatever became of that.

Right: the second removal is refused until the first laptop has been heard, as it is if that syncs first (--control). Or it
counts an archive whose notice another admin has ended as gone, or a removal whose notice was ended unseen does not hold.
"""

# Play: 25 s, race

from _share import *

A = [archive(f"a{i}", None) for i in range(4)]
ada, [gauge] = mesh(A, 0)
[ben] = enrol(ada, "analyst", [Node("ben")], "--admin")
gauge.put("level.txt", b"1.42", "--wait")
ben("sync"), ada.stop()

is_out = lambda node, name: any(it["name"] == name and it["removed"] for it in node.j("members"))
roster = f"{ada.dir}/identity/roster"
shaper = sp.Popen([BIN + "-shaper", "300ms,100000000"], stdin=sp.PIPE, stdout=sp.PIPE, text=True, bufsize=1)
proxy = "socks5://" + shaper.stdout.readline().strip()
print("up", file=shaper.stdin)
open(f"{ada.dir}/config.toml", "a").write(f'proxy = "{proxy}"\n')

# The roster grows by the notice, and then by the removal. Then the line goes dead.
command = sp.Popen([BIN, "--dir", ada.dir, "remove", "a0", "--not-stolen", "--yes"], stdout=sp.PIPE, stderr=sp.STDOUT)
for _ in range(2):
    size = os.path.getsize(roster)
    assert within(60, lambda size=size: os.path.getsize(roster) != size, pause=0.001), "nothing is signed"
shaper.kill()
say("ada:", command.communicate()[0].decode()[-300:])
ben("sync")
assert is_out(ada, "a0") and not is_out(ben, "a0"), "the line did not die between the signing and the sending"
os.remove(f"{ada.dir}/config.toml")

retire_a1 = lambda: ben("remove", "a1", "--not-stolen", "--yes", ok=False)
first = retire_a1()
say("ben:", first.err.splitlines()[-1])
FAULT or ada("sync")
if "drain a0 --undo" in first.err:
    ben("drain", "a0", "--undo", ok=False)
second = retire_a1()
ada("sync", ok=False), ben("sync", ok=False)
left = [a for a in A if not is_out(ben, a.name)]
verdict(len(left) < 3, f"ben's removal exits {second.rc}, which leaves {left}; alerts {ben.alerts()}")
