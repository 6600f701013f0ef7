# A paused gateway stayed overloaded

**Fixed, and never released.** Found by a tester (a model), on real processes, in [the fix for slow machines](full-cores-refuse-new-clients.md).

**How it showed.** A gateway was paused for 2 s, and most of the peers that it knew then left. Minutes later it refused blocks that 8 live peers held, as "this machine is overloaded". That happened to 8 gateways of 24, and to none of 24 that were not paused.

**Cause.** The wait of its latest reply counted as its backlog until another reply came. With that backlog it asked too few peers to get one.

**Fix.** That wait lapses after 20 s. None of 18 gateways refused afterwards. Within those 20 s such a gateway may still refuse, which was not tried.

**Test.** `TestALateReplyCountsUntilAnotherComesAndALateTimerForAMoment`.
