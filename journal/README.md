# Journal

Why Shoal is as it is: what was tried, with its numbers, and what failed. Figures are from the time of writing.
Its testers and reviewers, and whoever else checks a change in these pages, were language models. "By hand" means outside the automated tests.

| Folder | Has |
|---|---|
| [design](design/README.md) | One entry for each decision: the problem, the options and the wrong guesses |
| [bugs](bugs/README.md) | One entry for each bug, by package and with the open ones first: how it showed, its cause, its fix and the price |
| [runs](runs/README.md) | Measurements and audits of particular builds |
