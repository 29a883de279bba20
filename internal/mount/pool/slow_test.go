package pool

import (
	"hash/maphash"
	"io"
	"log/slog"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/nfsclient"
)

// withLinks gives a test a pool whose links are never connected, in virtual time.
func withLinks(t *testing.T, count int, test func(*testing.T, []*Link)) {
	synctest.Test(t, func(t *testing.T) {
		p := &Pool{options: Options{Logger: slog.New(slog.DiscardHandler)}, salt: maphash.MakeSeed()}
		p.dealLanes(nil)
		for i := range count {
			p.links = append(p.links, newLink(t.Context(), p, strconv.Itoa(i)))
		}
		test(t, p.links)
	})
}

// answerWrites has each link answer one that has taken the given time.
func answerWrites(took time.Duration, links ...*Link) {
	began := time.Now()
	time.Sleep(took)
	for _, l := range links {
		l.noteAnswer(&l.writes, began)
	}
}

func wantAvoided(t *testing.T, links []*Link, first int) {
	t.Helper()
	for i, l := range links {
		if l.TakesNewCalls() == (i < first) {
			t.Errorf("link %d takes new calls: %v", i, l.TakesNewCalls())
		}
	}
}

func TestAStutteringFrontendIsAvoidedForAWhile(t *testing.T) {
	withLinks(t, 3, func(t *testing.T, links []*Link) {
		answerWrites(450*time.Millisecond, links[0], links[0], links[0])
		wantAvoided(t, links, 0) // One stop is no stutter, however many calls it has held.
		answerWrites(450*time.Millisecond, links[0])
		wantAvoided(t, links, 1)
		time.Sleep(avoidFor)
		wantAvoided(t, links, 0)
	})
}

func TestAnOverloadLeavesNoFrontendAvoided(t *testing.T) {
	withLinks(t, 9, func(t *testing.T, links []*Link) {
		answerWrites(time.Millisecond, links...)
		answerWrites(time.Second, links[:3]...)
		wantAvoided(t, links, 3)
		answerWrites(time.Second, links[3])
		wantAvoided(t, links, 0)
	})
}

func TestALoneWriterStopsMovingOnceASecondFrontendIsSlow(t *testing.T) {
	withLinks(t, 80, func(t *testing.T, links []*Link) {
		for _, l := range []*Link{links[0], links[1], links[0]} {
			answerWrites(2*time.Second, l)
		}
		wantAvoided(t, links, 0)
	})
}

func TestAnAppendThatWaitsForItsTurnMakesNoFrontendSlow(t *testing.T) {
	withLinks(t, 3, func(t *testing.T, links []*Link) {
		began := time.Now()
		time.Sleep(10 * time.Second)
		links[0].noteAnswerTo(&nfsclient.Call{Payload: new(io.SectionReader), IsAppend: true}, began)
		wantAvoided(t, links, 0)
		links[0].noteAnswerTo(&nfsclient.Call{Payload: io.NewSectionReader(nil, 0, bulkWrite)}, began)
		wantAvoided(t, links, 1)
	})
}

func TestOnlyPartsOfAppendsStayWithAFrontendThatIsAvoided(t *testing.T) {
	withLinks(t, 3, func(t *testing.T, links []*Link) {
		pick := func(isPart bool) *Link {
			link, err := links[0].pool.PickForAppend(t.Context(), nfsclient.Handle("log"), isPart)
			if err != nil {
				t.Fatal(err)
			}
			return link
		}
		first, began := pick(false), time.Now()
		time.Sleep(time.Second)
		first.NoteLoneAppend(began)
		if first.TakesNewCalls() {
			t.Fatal("it is not avoided")
		}
		if pick(true) != first {
			t.Error("the parts have moved")
		}
		if pick(false) == first {
			t.Error("a small append has stayed")
		}
	})
}
