package upgrade

// Two kinds of cluster from before the first release cannot be migrated. See docs/upgrading.md.

import (
	"testing"

	"shoal/test/faults/rig"
)

// replaceHardware restarts all enclosures and servers together, for a build with which they share no wire version.
func (o operator) replaceHardware(binary string) {
	for e, enclosure := range o.Enclosures {
		enclosure.Stop()
		o.File.Enclosures[e].Argv[0] = binary
		for s, server := range o.Servers[e] {
			server.Stop()
			o.File.Enclosures[e].Servers[s].Argv[0] = binary
		}
		o.Restart(enclosure)
		o.Restart(o.Servers[e]...)
	}
}

// refusedAndUnharmed makes a cluster with an early commit, whose front-end must serve it again after the refusal.
func refusedAndUnharmed(t *testing.T, commit, refusal string, leave func(o operator, old string)) {
	old, current := buildCommit(t, commit), rig.Binary()
	o := startAs(t, old, 1)
	c := o.Client()
	key := rig.Key{Dir: c.Dir("kept"), Name: "checkpoint"}
	c.Must("put", c.Put(rig.OverS3, key, 1<<20))
	leave(o, old)

	o.replaceHardware(current)
	o.refused(refusal, current, "upgrade", "--yes")
	o.frontendRefused("run 'shoal upgrade'", current)

	o.replaceHardware(old)
	o.Restart(o.Frontends...)
	o.Client().Get(rig.OverS3, key)
}

// That build has the same versions as the first release, but another format for its files.
func TestAClusterOfAnUnreleasedFormatIsRefused(t *testing.T) {
	refusedAndUnharmed(t, "c402a56", "before commit ad61e82", func(o operator, _ string) { o.Frontends[0].Stop() })
}

func TestAClusterThatAnEarlyBuildLeftInMidRebuildIsRefused(t *testing.T) {
	refusedAndUnharmed(t, "7fcd523", "has begun to rebuild", func(o operator, old string) {
		o.Kill(o.Frontends[0], o.Enclosures[0])
		_, _ = o.run(old, "fsck", "--repair") // It replaces the silent members, and nobody fills their successors.
	})
}
