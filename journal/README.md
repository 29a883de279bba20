# Journal

Why Shoal is as it is: what was tried, with its numbers, and what failed. Figures are from the time of writing.
Its testers and reviewers, and whoever else checks a change in these pages, were language models. "By hand" means outside the automated tests.

A `.patch` beside an entry is an option that was built and not kept. It may no longer apply to the tree: start from the commit that its entry names, or else from where it was added.

| Folder | Has |
|---|---|
| [design](design/README.md) | One entry for each decision: the problem, the options and the wrong guesses |
| [bugs](bugs/README.md) | One entry for each bug, by package and with the open ones first: how it showed, its cause, its fix and the price |
| [runs](runs/README.md) | Measurements and audits of particular builds |
