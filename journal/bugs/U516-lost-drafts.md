# U516, U517, U523: an operator's work was lost or mistaken

**Found by** an independent, model-run test in a real browser. Back, a reload or a link destroyed an order, and an N-1 row a drafted what-if (U516). A double click removed two steps, Enter twice on
*Later* undid itself, and a 101st step was dropped with the check (U517). An earlier what-if's result stood under new actions, and a report could vanish
under an open form without a word (U523).

**Cause.** Drafts lived only in the page's memory, and nothing told the operator's own from one that a link had supplied. Steps were keyed by position.

**Fix.** Both drafts are saved in `sessionStorage`, by user, with their model's hash. A link moves an edited order to a banner; a displayed what-if replaces only
actions that the operator has not written. A change of centre had cleared the what-if too, and no longer does. Editing buttons ignore the second click of a double click,
steps keep their keys as they move, and a step too many is refused. Notices cover both cases of U523.

**Options.** `localStorage` would outlast the tab, but two tabs would overwrite each other's order. Storage does not follow the page to the other centre's origin, so
*Reload from* asks first.

**Tests.** Those that name these IDs in `tests/console/`, and the change of centre in `test_centres.py`.

**Cost.** Two quick clicks on one editing button count as one.
