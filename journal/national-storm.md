# The national storm, on separate machines

## The question

Do 10,000 gateways and 120 archives that keep six copies drain a storm near its floor, with a fifth of the archives dark and a region lost at the peak?
One machine cannot say. Ours has 32,768 process ids and 32 cores, and the fleet needs about 100,000 ids and a core for each busy archive.
`national-small` has all the archives but a twentieth of the producers, and what we most suspect (the census, have-lists, the book, the roster) grows with the producers.

The first run left a second question that needs the same size: with the census counting only what changed, and a returning archive quiet, where does the wait go, and does the mesh settle?

A third: 300 archives never settled on our machine, where each had a twentieth of a core or less. Is that the protocol, or only the processors?
