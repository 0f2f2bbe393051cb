# U518 to U521, U524: lists, names and layout

**Found by** an independent, model-run test in a real browser.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| U518 | Unseen high alarms that had ended were below seen low ones | "Active" was the first sort key, since U203 | Priority is first. An active alarm still leads within its priority, and gives a group its letter. Any unseen member fills the mark. |
| U519 | N-1 named no worst outage, and a row hid its violations | The server puts new rows first | The list names the worst and its order. A row selects its equipment and expands. |
| U520 | A switch's name opened a panel without a position; an alarm's name found nothing; the step form took only IDs | A switch is a branch and a breaker, and alarms name it by its node | Names resolve to the breaker. The search knows the alarm's name, and the form uses the search. |
| U521 | Raw IDs in warnings; switch flows buried the revisions | The server's texts have IDs, for programs | The page appends names to them, and a unit's substation. Values inside bays are listed last. |
| U524 | Covered buttons at 1024 px, a badge over NC or NO, a zoom that lost the pan | Fixed widths; every zoom centred the selection | Narrower panels and a wrapping toolbar; the badge is at the corner; a zoom after a pan keeps the centre |

**Tests.** Those that name these IDs in `tests/console/`. The badge's position and the rank of values inside bays have none.

**Cost.** An ended high alarm now stands above an active medium one until it is acknowledged.
