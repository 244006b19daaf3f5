# Room for retractions

Status: current

## The problem

A gateway keeps the whole roster in memory, so it is bounded, and a full one stops publication. Each admin left the last MiB for removals, but only on its own copy. [Two who could not hear each other](bugs/stress6-honest-retractions-flood-the-roster.md) passed the bound together.

## The options

Only the last was built.

| | |
|---|---|
| Give retractions a room of their own, and pass over what does not fit | A removal has them in its past, and cannot be checked without them. |
| Name ranges of positions | It makes the common case small, and bounds nothing. Earlier programs would not hide those objects. |
| Sign a little, announce it, and sign more | It lets one admin use all the room. But each laptop must remember what a quorum has, across restores. |
| **Sign only what would fit if every other admin had signed as much** | Chosen. It needs nothing but the roster, and changes no record. |

We first meant to divide the room by the number of admins. That fails when one has used much of it before the others were appointed, so the rule counts each at the greater of its own use and the signer's.

Hiding objects may take two thirds of the room. An undoing weighs less than half as much as its retraction, so the last third has room to undo them all.

## What it leaves

Only the signer checks this, so a thief can flood the roster as before. Adopting a removed admin's retractions is exempt, since that must not hold up the removal. Admissions have no shares, so two admins who each admit most of 20,000 gateways unseen may still pass the bound.
