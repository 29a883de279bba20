package history_test

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/history"
	"shoal/internal/txn"
	"shoal/test/stack"
)

func TestAnyRecordFitsTheTreeAndOneLine(t *testing.T) {
	for _, text := range []string{"", "a b", "\xff", "<", "\n\x1b[2J", "\u00e9", `"`} {
		long := strings.Repeat(text, 3000)
		t.Setenv("SUDO_USER", long)
		r := history.Begin(time.Now(), []string{"rm", long, "end"}).End(errors.New(long))
		r.User, r.Login, r.Host = strings.Repeat("u", 64), strings.Repeat("l", 64), strings.Repeat("h", 64)
		r.ID, r.UID = 1<<32-1, 1<<31-1
		encoded, err := json.Marshal(r)
		if err != nil || len(encoded) > txn.MaxValue {
			t.Errorf("with %q, a record has %d bytes: %v", text, len(encoded), err)
		}
		if !strings.HasPrefix(r.Command, "rm ") || !strings.HasSuffix(r.Command, " end") || strings.ContainsAny(r.Command, "\n\x1b") {
			t.Errorf("with %q, the command is %q", text, r.Command)
		}
	}
}

func TestAFileSurvivesATornLineAndEndsTheClustersRecord(t *testing.T) {
	file := history.FileBeside(filepath.Join(t.TempDir(), "key"))
	shared, killed := history.Begin(time.Unix(1, 0), []string{"shared"}), history.Begin(time.Unix(2, 0), []string{"killed"})
	if err := errors.Join(os.WriteFile(string(file), []byte(`{"time":`), 0o600), file.Append(killed), file.Append(shared.End(nil))); err != nil {
		t.Fatal(err)
	}
	local, err := file.Load(time.Time{})
	killed.IsLocal = true
	if got := history.Merge([]history.Record{shared}, local); err != nil || !slices.Equal(got, []history.Record{shared.End(nil), killed}) {
		t.Errorf("the history is %+v: %v", got, err)
	}
}

func TestTheClusterKeepsARecordForItsLifetime(t *testing.T) {
	t.Parallel()
	stack.Run(t, clustertest.Options{Enclosures: 3}, func(w *stack.World) {
		db := w.Start().DB
		var records []history.Record
		for _, age := range []time.Duration{history.Lifetime + time.Hour, history.Lifetime - time.Hour, 0} {
			r := history.Begin(db.Now().Add(-age), []string{"rm"})
			w.Must(errors.Join(history.Store(w.Context(), db, r), history.Store(w.Context(), db, r.End(nil))))
			records = append(records, r.End(nil))
		}
		if got, err := history.Load(w.Context(), db, time.Time{}); err != nil || !slices.Equal(got, records[1:]) {
			w.Errorf("the history is %+v: %v", got, err)
		}
		if got, err := history.Load(w.Context(), db, db.Now().Add(-time.Hour)); err != nil || !slices.Equal(got, records[2:]) {
			w.Errorf("the last hour has %+v: %v", got, err)
		}
	})
}

// The command behind it may be the one that ends the outage.
func TestARecordIsGivenUpOnTimeThoughItsWriteIsInDoubt(t *testing.T) {
	t.Parallel()
	for _, pause := range stack.PausesAt(func(op *fabric.Op) bool { return len(op.Patches) > 0 && !op.Urgent }) {
		stack.Run(t, clustertest.Options{Enclosures: 3}, func(w *stack.World) {
			const patience = 3 * time.Second
			f := w.Start()
			var hasReturned atomic.Bool
			sleeper := pause(f.Host, func() error {
				defer hasReturned.Store(true)
				ctx, cancel := context.WithTimeout(w.Context(), patience)
				defer cancel()
				return history.Store(ctx, f.DB, history.Begin(f.DB.Now(), []string{"rm"}))
			})
			if time.Sleep(2 * patience); !hasReturned.Load() {
				w.Error("it is still waiting")
			}
			_ = sleeper.Wake() // It may or may not be stored.
		})
	}
}

func TestNothingIsStoredWithoutTheFeature(t *testing.T) {
	t.Parallel()
	stack.Run(t, clustertest.Options{Enclosures: 3, Without: []cluster.Feature{cluster.History}}, func(w *stack.World) {
		if err := history.Store(w.Context(), w.Start().DB, history.Begin(time.Now(), nil)); !errors.Is(err, history.ErrNoFeature) {
			w.Errorf("it ends with %v", err)
		}
	})
}
