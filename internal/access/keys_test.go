package access

import (
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"strings"
	"testing"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/txn"
)

var clusterKey = []byte("the key of the test's cluster")

// twoFrontends returns the keys of one cluster, as two sessions see them.
func twoFrontends(t *testing.T) (a, b *Keys) {
	t.Parallel()
	c := clustertest.New(t, clustertest.Options{Instant: true})
	open := func() *Keys {
		session, _ := c.Join(t)
		db, err := txn.Open(t.Context(), session, 1<<20)
		check(t, err, nil)
		return Open(db, clusterKey)
	}
	return open(), open()
}

func check(t *testing.T, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestChangesHoldEverywhereWhenTheyReturn(t *testing.T) {
	a, b := twoFrontends(t)
	_, err := b.Lookup(t.Context(), "trainer")
	check(t, err, ErrNoKey)
	made, err := a.Create(t.Context(), Key{ID: "trainer", Name: "n", UID: 7, GID: 8, Grants: map[string]Rights{AllBuckets: Read, "ckpt": Write}})
	check(t, err, nil)
	found, err := b.Lookup(t.Context(), made.ID)
	if err != nil || !reflect.DeepEqual(*found, made) || found.Rights("ckpt", "") != ReadWrite || found.Rights("other", "") != Read {
		t.Fatalf("made %+v, found %+v, %v", made, found, err)
	}

	check(t, a.Grant(t.Context(), made.ID, "ckpt", None), nil)
	if found, err = b.Lookup(t.Context(), made.ID); err != nil || found.Rights("ckpt", "") != Read {
		t.Fatalf("after the withdrawal found %+v, %v", found, err)
	}
	check(t, a.Revoke(t.Context(), made.ID), nil)
	_, err = b.Lookup(t.Context(), made.ID)
	check(t, err, ErrNoKey)
	check(t, b.Revoke(t.Context(), made.ID), ErrNoKey)
}

func TestBadKeysAreRefused(t *testing.T) {
	a, _ := twoFrontends(t)
	tooMany := map[string]Rights{}
	for i := range txn.MaxValue {
		tooMany[fmt.Sprint(i)] = Read
	}
	for _, k := range []Key{{ID: "a/b"}, {Secret: "short"}, {Grants: map[string]Rights{"b/prefix": Read}}, {Grants: tooMany}} {
		_, err := a.Create(t.Context(), k)
		check(t, err, ErrInvalid)
	}
	made, err := a.Create(t.Context(), Key{})
	check(t, err, nil)
	_, err = a.Create(t.Context(), Key{ID: made.ID})
	check(t, err, ErrExists)
}

func TestSecretsStayOutOfListsAndLogs(t *testing.T) {
	a, b := twoFrontends(t)
	made, err := a.Create(t.Context(), Key{})
	check(t, err, nil)
	listed, err := b.List(t.Context())
	if err != nil || len(listed) != 1 || listed[0].ID != made.ID || listed[0].Secret != "" {
		t.Errorf("listed %+v, %v", listed, err)
	}
	var log strings.Builder
	slog.New(slog.NewJSONHandler(&log, nil)).Info("made", "key", made, "pointer", &made)
	if strings.Contains(log.String(), made.Secret) {
		t.Error(log.String())
	}
}

func TestTheDrivesDoNotGiveSecretsAway(t *testing.T) {
	a, _ := twoFrontends(t)
	made, err := a.Create(t.Context(), Key{})
	check(t, err, nil)
	record, err := a.db.Get(t.Context(), recordKey(made.ID))
	check(t, err, nil)
	if strings.Contains(string(record), made.Secret) {
		t.Error("the secret is stored in clear")
	}
	_, err = decode(a.sealer, "another-id", record)
	check(t, err, ErrNoKey)

	// Under another cluster key, it can only be listed and revoked.
	other := Open(a.db, []byte("another key"))
	_, err = other.Lookup(t.Context(), made.ID)
	check(t, err, ErrNoKey)
	if listed, err := other.List(t.Context()); err != nil || len(listed) != 1 {
		t.Errorf("listed %v, %v", listed, err)
	}
	check(t, other.Revoke(t.Context(), made.ID), nil)
}

func TestUnknownKeysAreNotRemembered(t *testing.T) {
	a, _ := twoFrontends(t)
	for _, id := range []string{"", "made-up", strings.Repeat("x", 1<<20)} {
		_, err := a.Lookup(t.Context(), id)
		check(t, err, ErrNoKey)
	}
	for id := range a.leases.Range {
		t.Errorf("remembered %q", id)
	}
}

func FuzzDecode(f *testing.F) {
	sealer := NewSealer(clusterKey, "test")
	record, _ := (&Key{ID: "seed", Secret: randomSecret(), Grants: map[string]Rights{"b": Read}}).encode(sealer)
	f.Add(record)
	f.Fuzz(func(_ *testing.T, record []byte) { decode(sealer, "seed", record) })
}

func TestTheAnonymousKeyOfAnEarlierBuildOwnsNothing(t *testing.T) {
	a, b := twoFrontends(t)
	const nobody = 65534
	old := newAnonymousKey()
	old.UID, old.GID = nobody, nobody
	check(t, a.edit(t.Context(), Anonymous, func([]byte) ([]byte, error) { return old.encode(a.sealer) }), nil)

	found, err := b.Lookup(t.Context(), Anonymous)
	check(t, err, nil)
	if found.UID != stranger || found.GID != stranger {
		t.Errorf("it acts as %d:%d", found.UID, found.GID)
	}
}

func TestAGrantAfterAChangeOfTheClustersKeyDropsNoOther(t *testing.T) {
	before, _ := twoFrontends(t)
	check(t, before.Grant(t.Context(), Anonymous, "corpus", Read), nil)
	after := Open(before.db, []byte("another key"))
	check(t, after.Grant(t.Context(), Anonymous, "models", Read), ErrNoKey)
	if keys, err := after.List(t.Context()); err != nil || len(keys) != 1 || keys[0].Rights("corpus", "") != Read {
		t.Errorf("the keys are %+v, %v", keys, err)
	}
	check(t, after.Revoke(t.Context(), Anonymous), nil)
	check(t, after.Grant(t.Context(), Anonymous, "models", Read), nil)
}
