# A last holder sent the largest block to liars first

- **Found by:** the outside check. `blackbox largest -seed 263699561` took 52 s beyond its line's time, where 45 are allowed.
- **How it showed:** a second run logged every pull. Each copy of the block took a line for about 7 s, so five copies need three rounds. Three of the first eight copies, the very first among them, went to peers that passed nothing on.
- **Causes:** sound pullers outrank others, but the line is kept for them for half a second, and they may ask only every two. Whoever asked in such a gap got the line, for however long its pull took.
  Two of the three had passed no audit. The third's audits were running late, but a peer ranked as sound until its second strike.
- **Fix:** once a reply's size is known, a puller that is not sound is refused if a sound one has asked within half of the time that it would take. One strike is enough to rank a puller second.
- **Test:** `TestAnUnauditedPeerTakesNoLongTurnFromSoundOnes` fails without the first rule. The second has no test of its own.
- **What it did not change:** the simulated slow last holder has 35.5 s to spare on 160 seeds, before and after.
- **Cost:** an honest newcomer, which has nothing to be audited on, may wait up to 12 s at an idle slow line. The holder reads the items of a pull that it then refuses.
- **Still open:** a liar that passes its audits can take a round, and so can one that asks before any sound peer has.
- **Runs:** on that seed, 52 and 41 s before, and 37 and 31 s after. Seed 20159153 then took 27 s. `crush -seed 627847398` took 47 s before and 32 after. Peers' keys differ in each run, and so few runs do not show that the fix is the reason.
