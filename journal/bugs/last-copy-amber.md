# A last copy looked safer than two

A tester, which is a model, killed a peer's partners one by one. With the last gone, its dashboard went from red to an amber "Joining", and said that it was comparing with other peers.

The page took its colour from the state alone, and a peer that hears nobody is `joining`. It is now red whenever such a peer holds data. The browser's test of a peer in trouble shows it.
The cost is a red moment after each restart, until the first neighbour answers.
