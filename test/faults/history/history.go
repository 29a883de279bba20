// Package history records what clients asked and were told, and checks the
// record against Shoal's promises. It knows nothing of how they are kept.
package history

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
)

// A Value names the content of a key or block, or the file behind a name.
type Value uint64

const (
	// Absent is a name that does not exist, or a block never written.
	Absent Value = 0
	// Garbage is bytes that nobody wrote, such as a mixture of two versions.
	Garbage Value = 1<<64 - 1
	// Present is a name seen in a listing, which does not tell its content.
	Present Value = 1<<64 - 2
)

func (v Value) String() string {
	switch v {
	case Absent:
		return "absent"
	case Garbage:
		return "GARBAGE"
	case Present:
		return "present"
	}
	return fmt.Sprintf("%#x", uint64(v))
}

// A Kind is what an operation does to its object.
type Kind string

// An object is a few slots, each holding a Value. A key or a block has one slot.
// A set of names that renames and links connect has one for each name.
const (
	Read   Kind = "read"   // Slot holds Value
	Write  Kind = "write"  // Slot gets Value, which may be Absent
	Create Kind = "create" // Slot gets Value, unless it is taken
	Remove Kind = "remove" // Slot is emptied, unless it is empty
	Rename Kind = "rename" // Slot moves to Target, unless it is empty
)

// Slots is the most that an object has.
const Slots = 4

// An Outcome is what the client learnt.
type Outcome string

const (
	Done Outcome = "done"
	// Declined is the answer "exists" to a Create, or "not found" to a Remove or Rename.
	Declined Outcome = "declined"
	// Abandoned is a request that failed or timed out. It may have taken effect.
	Abandoned Outcome = "abandoned"
)

// An Op is one request, with those retransmissions that must count as the same.
type Op struct {
	Object       string
	Kind         Kind
	Slot, Target int
	Value        Value
	Outcome      Outcome
	Call, Return time.Duration // since the record began
	Via          string        // the client, protocol and front-ends, for the reader of a failure
}

func (o Op) String() string {
	what := fmt.Sprintf("%s[%d] %v", o.Kind, o.Slot, o.Value)
	if o.Kind == Rename {
		what = fmt.Sprintf("%s[%d] to [%d]", o.Kind, o.Slot, o.Target)
	}
	return fmt.Sprintf("%10.6f %10.6f  %-28s %-9s %s", o.Call.Seconds(), o.Return.Seconds(), what, o.Outcome, o.Via)
}

// A Listing is every page of one pass over a directory. It is not a snapshot:
// it says of each name that it was there, or was not, at some time in the pass.
type Listing struct {
	Dir          string // with a final slash; its objects are Dir+name
	Names        []string
	Call, Return time.Duration
	Via          string
}

// A Record is safe for concurrent use.
type Record struct {
	start time.Time

	mu       sync.Mutex
	ops      []Op
	listings []Listing
}

// New begins a record.
func New() *Record { return &Record{start: time.Now()} }

// Now is the time for Call and Return.
func (r *Record) Now() time.Duration { return time.Since(r.start) }

// Add records an operation.
func (r *Record) Add(op Op) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ops = append(r.ops, op)
}

// AddListing records a listing.
func (r *Record) AddListing(l Listing) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.listings = append(r.listings, l)
}

// Ops returns the operations so far.
func (r *Record) Ops() []Op {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.ops)
}

// byObject groups the operations, with each listing as a read of every object in its directory.
func (r *Record) byObject() map[string][]Op {
	r.mu.Lock()
	defer r.mu.Unlock()
	objects := map[string][]Op{}
	for _, op := range r.ops {
		objects[op.Object] = append(objects[op.Object], op)
	}
	for _, l := range r.listings {
		seen := map[string]Value{}
		for object := range objects {
			if name, ok := strings.CutPrefix(object, l.Dir); ok && !strings.Contains(name, "/") {
				seen[object] = Absent
			}
		}
		for _, name := range l.Names {
			if seen[l.Dir+name] == Absent {
				seen[l.Dir+name] = Present
			} else {
				seen[l.Dir+name] = Garbage // listed twice
			}
		}
		for object, value := range seen {
			objects[object] = append(objects[object],
				Op{Object: object, Kind: Read, Value: value, Outcome: Done, Call: l.Call, Return: l.Return, Via: l.Via + " listing"})
		}
	}
	return objects
}
