# The pending feed repeated `conflict` events

**Found by** the history tester, a model: 747 repetitions in one long run, although the manual promises one event per input.

**Cause.** The feed reports a conflict to both sides whenever an input gets its second spender. That recurs if a rival is retracted and returns, as after a cut endorser block, or if another rival follows it.

**Fix.** The dispatcher keeps, per pending transaction and contested input, the id of the newest subscriber that has the event, and sends a repetition only to later ones.

**Rejected by argument.** Suppressing the repetition in `PendingFeed`, which all subscribers share, would hide the conflict from one that connected while the rival was retracted.

**Cost.** One map entry per contested input of a pending transaction, whatever the number of subscribers.

**Test.** `each_subscriber_gets_one_conflict_per_input_although_the_rival_returns` fails without the fix.
