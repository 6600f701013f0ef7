# Quorums first, on many machines

**Question.** [The last tenth](the-new-load-on-many-machines.md) loaded in 988 s and refused too much after its partition. Since then a backfill makes its quorums first,
repair keeps out of a load, and a late peer no longer says that it is busy. Does a tenth now load within 500 s and keep every promise? If so, does half, which collapsed at `ba63e99`, reach its sweep?

One machine cannot say. It fits 24 machines at a tenth of their weight, and has neither their tunnels nor 500 partners for each bridge.
