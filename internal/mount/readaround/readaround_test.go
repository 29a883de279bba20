package readaround

import (
	"math/rand/v2"
	"slices"
	"testing"
)

const (
	pageSize  = 4096
	filePages = 256 << 20 / pageSize
	// The kernel reads aroundPages around a fault.
	aroundPages = 128
)

type pageState uint8

const (
	absent pageState = iota
	empty
	filled
)

// A kernel is a model of how Linux reads the pages of one thread's mapping.
type kernel struct {
	threads Threads
	file    File
	pages   [filePages]pageState
	// A touch of the page marker reads on from the page next.
	marker, next           int
	pagesRead, singleReads int
}

func (k *kernel) read(first, end int) {
	r := Read{Range: Range{int64(first) * pageSize, int64(end) * pageSize}, FileSize: filePages * pageSize}
	r.IsSpeculative = end-first > 1
	r.IsFull = end-first == aroundPages
	serve, dropped := k.threads.Judge(&k.file, r)
	state := empty
	if serve {
		state = filled
		k.pagesRead += end - first
	}
	copy(k.pages[first:], slices.Repeat([]pageState{state}, end-first))
	for _, r := range dropped {
		clear(k.pages[r.Offset/pageSize : r.End/pageSize])
	}
}

func (k *kernel) readAhead(first, marker int) {
	k.marker = marker
	k.next = min(first+aroundPages, filePages)
	for first < k.next {
		end := first
		for end < k.next && k.pages[end] == absent {
			end++
		}
		if end > first {
			k.read(first, end)
		}
		first = max(end, first+1)
	}
}

func (k *kernel) touch(first, count int) {
	for page := first; page < first+count; page++ {
		if k.pages[page] == absent {
			start := max(page-aroundPages/2, 0)
			k.readAhead(start, start+aroundPages*3/4)
		} else if page == k.marker {
			k.readAhead(k.next, k.next)
		}
		if k.pages[page] != filled {
			k.singleReads++
			k.read(page, page+1)
		}
	}
}

// sample touches so many pages at each of count places, in a new mapping.
func (k *kernel) sample(random *rand.Rand, count, pages int) {
	clear(k.pages[:])
	for range count {
		k.touch(random.IntN(filePages-pages), pages)
	}
}

func withSeeds(t *testing.T, test func(*kernel, *rand.Rand) (isCheap bool)) {
	for seed := range uint64(10) {
		if k := new(kernel); !test(k, rand.New(rand.NewPCG(seed, 0))) {
			t.Errorf("seed %d: %d pages were read, %d of them singly", seed, k.pagesRead, k.singleReads)
		}
	}
}

func TestSmallSamplesCostLittleMoreThanTheirPages(t *testing.T) {
	withSeeds(t, func(k *kernel, random *rand.Rand) bool {
		const batches, samples, pages = 100, 32, 2
		for range batches {
			k.sample(random, samples, pages)
		}
		return k.pagesRead < 2*batches*samples*pages
	})
}

func TestAScanIsNeverRefused(t *testing.T) {
	withSeeds(t, func(k *kernel, random *rand.Rand) bool {
		k.sample(random, 1, filePages/2)
		return k.singleReads == 0
	})
}

func TestAScanThatFollowsSamplesSoonGoesInBulk(t *testing.T) {
	withSeeds(t, func(k *kernel, random *rand.Rand) bool {
		k.sample(random, 500, 1)
		k.singleReads = 0
		k.touch(0, filePages)
		return k.singleReads < 4*wantedRun
	})
}

func TestLargeSamplesGoInBulk(t *testing.T) {
	withSeeds(t, func(k *kernel, random *rand.Rand) bool {
		k.sample(random, 100, 100)
		return k.singleReads < 4*wantedRun
	})
}

func TestAMappingThatIsSampledAllOverEndsUpCached(t *testing.T) {
	withSeeds(t, func(k *kernel, random *rand.Rand) bool {
		k.sample(random, 2*filePages, 1)
		return k.singleReads < 2*filePages/wantedShare && k.pagesRead < 2*filePages
	})
}
