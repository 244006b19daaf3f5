# yard2: a restatement trusted a stolen gateway in silence

**Who found it.** A model that tested the operator's tools, on real processes.

**How it showed.** `recover restate --without GATEWAY` trusted the thief's files, with no word in the plan and no alert.

**Cause.** `open_thefts` looked only at removals, and the plan had no tallies.

**Fix.** The rule of [yard1](yard1-thief-removes-its-own-gateway.md) covers it, since a restatement is no answer. The plan counts what stays trusted, and the result says how to answer.

**Cost.** Earlier restatements raise the alert after an upgrade, except those of the first release.

**Test.** `yard2` in `testing/known/settled`, which also gives both answers.
