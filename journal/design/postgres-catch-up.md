# Catching up with a heavy writer

## Problem

A tenant of 80 MB that updated 26,000 rows a second, 1,000 in each statement, did not finish its drain in 100 s.
`python -m benchmarks.postgres.heavy_writer` repeats that. The figures below are single runs on four cores of a
machine with a load average of 30 to 50, so they show proportions only.

## Where the time went

During a round, the source's agent used a whole core, and the target almost none. The agent parsed every column of every
decoded change (45% of its samples), and ran three SQLite statements for each (42%). It managed fewer than 60,000 changes a
second, and applied none of them meanwhile.

| Change | Effect |
|---|---|
| Parse the first change of each table and operation in full, and build a pattern that ends at its key | Parsing fell to 8% of the samples, and SQLite rose to 51% |
| Keep the keys in dictionaries, up to 32 MB | Not enough: a round of 300,000 rows spilled, and each later change then cost a `DELETE` |
| 96 MB, and one sorted upsert for each key when that is full | SQLite left the profile |
| Read the stream while the previous round is applied | Decoding leaves the round. The slot also releases WAL during the first round, which it had retained until its end. |
| Look integer and UUID keys up with `= ANY` instead of a `VALUES` list | No gain that the noise did not hide |

A round now copies about 70,000 updated rows a second. At 26,000 rows a second, each round takes half as long as the one before,
and the move takes 4.6 s with a longest write of 124 ms. The rest is the target's delete, insert and read-back of each row, in
one session.

**The 96 MB were a mistake.** On starved cores, an unlimited writer did not move in 420 s. We first blamed reading ahead for taking
the event loop from the round, and limited it to half of the time; the move still did not end in 180 s. A profile then showed both of
the source's agents decoding in turn. Writing 450,000 keys to SQLite had blocked the loop, most likely for long enough to be replaced,
which started a new transfer. With 8 MB, the same writer moved in 56 s at a load average of 70, with a longest write of 288 ms. The limit on
reading ahead stayed, and its own gain was not measured. The other figures here are from before both changes.

## The throttle

If a tenant writes at `w` and rounds copy at `c`, each round is `w / c` times as long as the one before.

| Controller | Result |
|---|---|
| Multiply the slowdown by 1.4 after each round that did not shrink | The first such round can take minutes, and the next has an even larger backlog. One run never got there in 90 s. |
| Also within a round, whenever its duration has doubled | The steps compounded before any had an effect. In a model with `w = 8c`, the slowdown reached 43. |
| **Set it to 1.4 times the round's duration, divided by the time in which the tenant wrote its changes** | It stays below `2w / c` in the model. |

That time is measured on a clock that runs slower by the current slowdown, so earlier steps are accounted for and the controller
can also lower it. A round can be long because its target has stalled. So one step is at most a factor of 4, and a round that has
not ended leaves the tenant 5,000 rows a second. We first used the square root of the ratio there, which was too weak: on starved
cores, a round was still running after 90 s.

An unlimited writer of 197,000 rows a second kept 77,000 on average, at a final slowdown of 3.4, and moved in 39 s. Its longest
write was 775 ms, because any round below half of the default limit of 5 s was accepted. A round with 10,000 updated rows is now
throttled down to a tenth of the limit. The rule needs many rows, because throttling does not shorten a round's fixed costs.

| 500,000 rows, 8 quiet cores, one run each, before that rule | Seconds | Mean rate during the move | Longest write |
|---|---|---|---|
| 26,000 rows a second | 10.1 | 25,400 | 192 ms |
| 60,000 | 10.0 | 45,300 | 2,353 ms |
| Unlimited, 141,000 | 62.2 | 81,100 | 159 ms |

With the rule, on four cores at a load average of 130, the first two had longest writes of 547 and 509 ms.

## Rounds of a quiet tenant

A staged tenant ran five rounds: the comparison, the verifying round, two more until one was no faster, and the frozen one. Each
costs 60 ms on the source for 600 sequences, the row versions and the catalogs, and the last three excluded all other cutovers. A
round with at most 200 rows cannot get shorter, so the freeze now follows the verifying round, unless more rows are expected by then.
