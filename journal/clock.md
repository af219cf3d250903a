# Time after a step of the wall clock

The state machine used the greatest wall-clock time that it had seen. A clock that was an hour ahead for
25 s froze every timer for an hour. The pool had also signed for a future slot, so a restart did not help,
and `/ready` answered 200 throughout.

| Option | Result |
|---|---|
| Two times, one for timers and one for slots | Not built. Most timers are deadlines relative to a slot, so each comparison would need a conversion, and a pool would still sign for the future slot |
| Adopt the median of the peers' clocks | Rejected: peers could then move a node's time |
| One monotonic time that ignores a step until peers confirm it | Chosen |

A step is detected locally, against monotonic time, so the usual case needs no peer. Peers matter for a
clock that is wrong from the start. Their reports are unverifiable, and must not stop a pool cheaply: a
majority by count falls to free identities, and a majority by stake to one large pool that connects to
everyone. So a node yields only if the stake majority disagrees and no peer that it drew by stake agrees.

A one-way report looked 20 s late after a pause of the process. A query and its answer instead bound the
offset by an interval, which a delay only widens.

Reports first carried the raw wall clock. In 5 of 900 random seeds, a majority took the same brief step,
confirmed each other, and signed for rounds up to 47 minutes ahead. A report now omits an unaccepted step.

An accepted step back slows the time to an eighth until the wall clock has caught up. Beyond 45 s, as after
a boot with a wrong clock, the driver creates the state machine again.

With the clock of one of three pools an hour ahead for 25 s, that pool signed nothing, and forged and voted
again after the correction without a restart.
