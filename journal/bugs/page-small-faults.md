# Small faults of the gateway's page

Found by a tester (a model), in a browser. The tests are in `e2e/page.test.mjs`. No fix has a cost.

| fault | cause | fix |
| --- | --- | --- |
| search missed text on the screen | it had a list of its own of what to look at | it also looks at what the row shows |
| a link to the call in the address did nothing | only a change of address revealed a call | a click does too |
| no message for a call that does not exist, or a dead gateway | neither case was handled | each is named |
| a slot's new value was cut at 768 px | cells never wrapped above a phone's width | the last one wraps |
| deep calls shrank to a character a line on a phone | a row had no least width | it has one, and the tree scrolls |
