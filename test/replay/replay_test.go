package replay

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
)

var padding = flag.Int("padding", -1, "this process is the copy, and first makes this many contexts, to move the others")

// On a busy machine the heap lies differently from one run to the next. This moves it on purpose.
func TestTheOrderOfCancellationDoesNotFollowAddresses(t *testing.T) {
	if *padding >= 0 {
		synctest.Test(t, logOrderOfCancellation)
		return
	}
	if instrumented() {
		t.Skip("the copy would lack this build's instruments")
	}
	binary, err := Build(t)
	if err != nil {
		t.Fatal(err)
	}
	var first []string
	for _, padding := range []int{0, 1, 7, 1000} {
		log, err := binary.Run(t.Context(), t.Name(), 1, fmt.Sprint("-padding=", padding))
		if err != nil {
			t.Fatal(err, log)
		}
		if first == nil {
			first = log
		}
		if !slices.Equal(log, first) {
			t.Errorf("with the heap moved by %d contexts:\n%q\nand before:\n%q", padding, log, first)
		}
	}
}

func logOrderOfCancellation(t *testing.T) {
	for range *padding {
		_, cancel := context.WithCancel(context.Background())
		t.Cleanup(cancel)
	}
	parent, cancelAll := context.WithCancel(context.Background())
	var order []int // The copy has one thread, which a goroutine keeps until it blocks.
	for child := range 40 {
		context.AfterFunc(parent, func() { order = append(order, child) })
		_, cancel := context.WithCancel(parent)
		t.Cleanup(cancel)
	}
	cancelAll()
	synctest.Wait()
	t.Log(order)
}
