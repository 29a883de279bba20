package arrival

import (
	"testing"
	"time"

	"shoal/test/openbug"
)

// The link loses large packets alone. A request's short tail arrives out of order, and keep-alives are answered.
func TestARequestWhoseLargePacketsAreLostStaysOld(t *testing.T) {
	openbug.OnRequest(t, "SURF1", `a request that was held for \S+ is dated \S+ too late`)
	const sent, held = 3 * time.Second, 13 * time.Second
	l := newLink()
	l.idle(sent)
	l.deliver(false)
	l.info.Rcv_ooopack++
	l.idle(held)
	if date := l.deliver(true); date > sent {
		t.Errorf("a request that was held for %v is dated %v too late", held, date-sent)
	}
}
