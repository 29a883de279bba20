# APP4: the PyTorch example kept a torn sample

**How it showed.** The review of 7fcd523 suspected it. The second tester of the clients killed the example while it made its corpus. In three runs of five it could not be run again.

**Cause.** `make_corpus` wrote each sample under its final name, and took any file of that name for a whole one.

**Fix.** It writes under another name, and renames.

**Test.** `test/clients/nfs/corpus.sh` runs that function alone, with a stand-in for PyTorch that fails half-way through a sample.

**Cost.** A rename for each sample.
