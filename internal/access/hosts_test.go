package access

import (
	"fmt"
	"testing"
)

func TestAKeysHostNamesAreBoundedAndEndWithIt(t *testing.T) {
	a, b := twoFrontends(t)
	wantFound := func(host string, want bool) {
		t.Helper()
		found, err := b.FindHost(t.Context(), func(h string) bool { return h == host })
		if err != nil || (found == host) != want {
			t.Fatalf("looking for %s found %q, %v", host, found, err)
		}
	}
	for _, id := range []string{"steady", "restless"} {
		_, err := a.Create(t.Context(), Key{ID: id})
		check(t, err, nil)
	}
	check(t, a.NoteHost(t.Context(), "steady", "storage.lab.test"), nil)
	for i := range 200 {
		check(t, a.NoteHost(t.Context(), "restless", fmt.Sprintf("host%d.lab.test", i)), nil)
	}
	wantFound("storage.lab.test", true)
	wantFound("host0.lab.test", false)
	wantFound("host199.lab.test", true)
	check(t, a.Revoke(t.Context(), "restless"), nil)
	wantFound("host199.lab.test", false)
}
