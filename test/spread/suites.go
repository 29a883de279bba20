package main

import "regexp"

// virtual lists the packages whose tests keep virtual time.
var virtual = []string{
	"./internal/cell", "./internal/cluster", "./internal/csi/volume", "./internal/fs", "./internal/fsck", "./internal/job", "./internal/lifecycle",
	"./internal/lock", "./internal/stripe", "./internal/tree", "./internal/txn", "./internal/upkeep",
	"./test/costs", "./test/crowd", "./test/fullsize", "./test/projects", "./test/restart", "./test/simulation", "./test/stale",
}

// A suite is one build of some packages, and one way to run their tests.
type suite struct {
	name     string
	tier     string
	packages []string
	tags     string
	race     bool
	// threads has Go's own scheduler and two threads. Such a suite does not repeat, so CI leaves it out.
	threads bool
	special []special
}

// A special says how to run the tests of a package whose names match.
type special struct {
	pkg   string
	tests *regexp.Regexp
	flag  string
	// shares is how many processes divide each test among them. See testtier.Plays.
	shares int
}

var suites = []suite{
	{name: "full", tier: "full", packages: virtual, special: []special{
		{"./internal/fs", regexp.MustCompile(`EveryOrderOfWritesAcrossAWidening`), "-every-layout", 6},
		{"./internal/fs", regexp.MustCompile(`Paused|Dies`), "-every-op", 1},
		{"./test/stale", regexp.MustCompile(`^TestPairs$`), "-scenes=0", 14},
		{"./test/stale", regexp.MustCompile(``), "-scenes=0", 1},
		{"./test/simulation", regexp.MustCompile(`^Test(Simulation|ClientsThatGiveUp|UnstableWrites)`), "-seeds=3000", 8},
		{"./test/simulation", regexp.MustCompile(``), "-seeds=3000", 1},
	}},
	{name: "race", tier: "quick", packages: virtual, race: true, special: underTheDetector},
	{name: "threads", tier: "quick", packages: virtual, race: true, threads: true, special: underTheDetector},
	{name: "twice", tier: "quick", tags: "twice", packages: []string{"./internal/fs", "./internal/lifecycle", "./internal/lock", "./test/projects"}},
}

var underTheDetector = []special{
	{"./internal/fs", regexp.MustCompile(`EveryOrderOfWritesAcrossAWidening`), "", 12},
	{"./internal/fs", regexp.MustCompile(`NothingButDeletesSpendsTheReserve`), "", 6},
	{"./test/projects", regexp.MustCompile(`DiffsAgreeWithReadingEverything`), "", 3},
	{"./test/stale", regexp.MustCompile(`^TestPairs$`), "", 3},
}

// specialFor returns the first that matches.
func (s *suite) specialFor(pkg, test string) special {
	for _, x := range s.special {
		if x.pkg == pkg && x.tests.MatchString(test) {
			return x
		}
	}
	return special{shares: 1}
}
