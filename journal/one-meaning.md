# One meaning for each word

Status: current

A tester who followed the handbook removed the wrong gateway twice, lost a time zone, and sent videos by radio. Each command had understood something else than was typed, and had not said so.

## Names

| Option | Outcome |
|---|---|
| A station's name means its present gateway. | That mends [user22](bugs/user22-remove-of-a-replaced-station.md), and is the cause of [user2](bugs/user2-second-remove-hits-the-replacement.md). |
| Refuse only while an earlier gateway has an open theft or suspect data. | An admin who corrects an old cut-off still removes the replacement, for good. |
| Refuse every name that has meant two machines, and list them. | Chosen. It costs one more command, and a wrong removal costs a field visit. |

Orders and reads still take a station's name, since they are about the station.

## Times, patterns and text

Each now has one parser, and in each case we kept the one that reads had. At first we refused a setting such as `camera\*.mp4` or `"*.mp4, *.avi"`, which had matched nothing.
But a remote gateway would then not start after its upgrade, and so would save nothing. Each of those has only one likely meaning, which it now has.

## Keys in what is saved

Looking at paths covers `put FOLDER`, and neither a tar stream nor S3. Looking at names misses a renamed copy. Looking at the bytes finds only this machine's keys, since a key is 32 random bytes.
So `put` does the first, and the one way into the outbox does the other two.
