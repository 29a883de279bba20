package projects

import (
	"errors"
	"maps"
	"strings"
	"testing"
	"time"

	"shoal/internal/project"
	"shoal/internal/replica"
	"shoal/internal/replica/replicatest"
)

// A full run is frozen with its manifest on the way. That arrives once the copy which took its number has expired,
// and its run is in no state to withdraw it. It needs no earlier pack, but the copies that were made instead do.
func TestAManifestThatArrivesLateDecidesNoExpiry(t *testing.T) {
	playWithoutUpkeep(t, func(l *lab) {
		const late = "copies/0000000002.json"
		store, o := new(replicatest.Store), replica.Options{Keep: 1}
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.write("/p/f", "1")))
		l.Must(errorOf(l.b.replicate(store, o)))

		underWay := new(replicatest.Store)
		for key, object := range store.Objects() {
			l.Must(underWay.Put(l.Context(), key, object))
		}
		underWay.Intercept(func(bool, string) error {
			if underWay.Objects()[late] != nil {
				return errStoreIsDown
			}
			return nil
		})
		l.expectError("the frozen run", errorOf(l.a.replicate(underWay, replica.Options{Full: true})), errStoreIsDown)

		l.Must(errors.Join(errorOf(l.b.replicate(store, o)), errorOf(l.b.replicate(store, o))))
		l.Must(store.Create(l.Context(), late, underWay.Objects()[late]))
		report, err := l.b.replicate(store, o)
		l.Must(err)
		l.expectCopy(store, 0, l.portrait("/p/.snapshot/"+report.Snapshot))
		l.expectNoGarbage(store)
	})
}

// A full copy can take weeks, and is what mends a damaged store.
func TestAFullCopyOverADamagedOneIsResumed(t *testing.T) {
	playWithoutUpkeep(t, func(l *lab) {
		store := new(replicatest.Store)
		l.withTwoCopies(store)
		for key := range store.Objects() {
			if strings.HasPrefix(key, "packs/") {
				l.Must(store.Delete(l.Context(), key))
			}
		}
		failFrom(store, 6)
		l.expectError("the full run", errorOf(l.b.replicate(store, replica.Options{Full: true, Limits: tinyLimits})), errStoreIsDown)
		store.Intercept(nil)
		report, err := l.b.replicate(store, replica.Options{Keep: 1, Limits: tinyLimits})
		l.Must(err)
		l.expectCopy(store, 0, l.portrait("/p/.snapshot/"+report.Snapshot))
		l.expectNoGarbage(store)
	})
}

func TestAScheduleThatMovesToAnotherStoreLeavesNoSnapshot(t *testing.T) {
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.write("/p/f", "1")))
		for _, endpoint := range []string{"http://old", "http://new"} {
			store, to, top := new(replicatest.Store), replica.Target{URL: vault.URL, Endpoint: endpoint}, l.attr("/p").Ino
			l.Must(l.b.replicas().Schedule(l.Context(), []byte("the cluster's key"), top, to, store, time.Hour, 2))
			l.Must(errorOf(l.b.replicas().Run(l.Context(), top, to, store, replica.Options{})))
			l.expectNoGarbage(store)
		}
	})
}

func TestARestoreHasTheNamesThatTheProjectHasSinceReserved(t *testing.T) {
	for _, tree := range []string{".trash/ .trash/f=1 .snapshot/ .snapshot/f=2", ".trash=1 d/ d/.snapshot=2"} {
		playWithoutUpkeep(t, func(l *lab) {
			store := new(replicatest.Store)
			l.Must(errors.Join(l.b.build("/", "p/"), l.b.build("/p", tree), l.b.addProject("/p", withTrash)))
			l.Must(errorOf(l.b.replicate(store, replica.Options{})))
			l.expectCopy(store, 0, l.portrait("/p"))
		})
	}
}

func TestARestoreWaitsOutAShortOutageOfTheStore(t *testing.T) {
	playWithoutUpkeep(t, func(l *lab) {
		store := new(replicatest.Store)
		want := l.withTwoCopies(store)
		restore := func(outage time.Duration) error {
			ends := time.Now().Add(outage)
			store.Intercept(func(_ bool, key string) error {
				if strings.HasPrefix(key, "packs/") && time.Now().Before(ends) {
					return replica.ErrNoAnswer
				}
				return nil
			})
			return errorOf(replica.Restore(l.Context(), l.b.FS, store, replica.Choice{}, "/restored"))
		}
		l.expectError("a long outage", restore(time.Hour), replica.ErrNoAnswer)
		l.Must(restore(time.Minute))
		if got := l.portrait("/restored"); !maps.Equal(got, want) {
			l.Errorf("the restore is\n%v, want\n%v", got, want)
		}
	})
}

// The ETag of a file that has been written over NFS comes from its ctime.
func TestACopyHasTheETagOfAFileThatAnotherProjectHasRenamed(t *testing.T) {
	playWithoutUpkeep(t, func(l *lab) {
		store := new(replicatest.Store)
		l.Must(errors.Join(l.b.build("/", "p/ q/ q/f=1"), l.b.link("/q/f", "/p/f"), l.b.addProject("/q", withTrash), l.b.addProject("/p", withTrash)))
		l.Must(errors.Join(errorOf(l.b.replicate(store, replica.Options{})), l.b.rename("/q/f", "/q/g")))
		report, err := l.b.replicate(store, replica.Options{})
		l.Must(err)
		l.expectCopy(store, 0, l.portrait("/p/.snapshot/"+report.Snapshot))
	})
}
