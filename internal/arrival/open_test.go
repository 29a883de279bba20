package arrival

import (
	"testing"
	"time"

	"shoal/test/openbug"
)

// The link loses large packets alone, and the request has no others. The socket can have no sieve, so keep-alives are answered.
func TestARequestThatIsLostWholeStaysOldWithoutASieve(t *testing.T) {
	openbug.Certain(t, "SURF1", `a request that was held for \S+ is dated \S+ too late`)
	const sent, held = 3 * time.Second, 13 * time.Second
	l := newLink()
	l.idle(sent + held)
	if date := l.deliver(true); date > sent {
		t.Errorf("a request that was held for %v is dated %v too late", held, date-sent)
	}
}
