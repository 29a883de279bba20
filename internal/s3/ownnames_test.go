package s3

import (
	"slices"
	"testing"
)

func TestAMachinesNamesAreThoseBesideItsHostName(t *testing.T) {
	const hosts = "127.0.0.1 localhost\n10.0.0.1 fe1.corp fe1 # was fe1.old\n10.0.0.2 fe2.corp fe2 # not fe1\n"
	if got, want := namesBeside("fe1", hosts), []string{"fe1", "fe1.corp", "fe1"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
