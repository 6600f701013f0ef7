# Smaller faults of the pages

**Found by** a tester, which is a model, in Chromium.

| fault | cause | fix |
| --- | --- | --- |
| after Back, the static page's pickers named files that it had not read | the browser restores a form | the form asks it not to |
| choosing a file emptied the search box, and dropped a link to a call | each choice reset both | only a second evidence file drops the address, and typed text is sent |
| a contract's evidence without its code was refused | the page always asks for code | with no gateway, it asks again without |
| Read did nothing at `latest` | the address did not change | it reloads, as the search box does |
| the dashboard said 8 copies for 10 | it counts no further | it says "or more" |
| on a phone, a match and the search box were not both in view, and big text made the page too wide | | the toolbar stays while it has the focus; numbers and boxes shrink |
| a short address, `latest` and a proxy's HTML gave other causes | | each is understood, or named |
| an account and its slot were saved under one name | | the name has the slot |

**Tests.** The last three of `test/clients/page.test.mjs`, two of `package.test.mjs`, and the dashboard's.

A new tester (a model) found that a reload then kept the last file's address. It now counts as a second file.

**Cost.** None known.
