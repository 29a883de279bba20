package admin

import (
	"shoal/internal/cluster"
	"shoal/internal/fabric"
)

const lowFill, fullFill = 0.9, 0.99

// judgeHosts names the drives whose file systems are full. Such a drive can still
// reuse what has been freed, so it counts against the cluster only while it
// refuses writes. Those refusals also reveal limits that a file system does not
// report, such as a user's quota.
func (a *assessment) judgeHosts() {
	var refusing, full []string
	for id, b := range a.Backings() {
		name := a.Map.DriveName(cluster.DriveID(id))
		switch {
		case b.Refusing:
			refusing = append(refusing, name)
		case b.FileSystem != 0 && b.Free < fabric.MaxTransfer:
			full = append(full, name)
		}
	}
	if len(refusing) > 0 {
		a.reportAll(HostFull, Degraded, "full file systems refuse writes to %s", refusing)
	} else {
		a.reportAll(HostFull, Notice, "the file systems of %s are full", full)
	}
}

func (a *assessment) judgeSpace() {
	if a.contents == nil {
		return
	}
	metadata := a.backedMetadata()
	a.Data, a.Metadata, a.Buffer = &a.contents.data, &metadata, &a.contents.buffer
	name, fill := "data", a.Data.Fill()
	if a.Metadata.Fill() > fill {
		name, fill = "metadata", a.Metadata.Fill()
	}
	switch {
	case fill >= fullFill:
		a.report(SpaceFull, Degraded, "there is no room for more %s with full protection", name)
	case a.Data.Fill() >= lowFill && a.Data.Capacity-a.Data.Used < int64(len(a.Frontends))*a.contents.segmentSize:
		// Each front-end writes into a segment of its own, so some get none. In a
		// small cluster, that is so while over a hundredth is free.
		a.report(SpaceFull, Degraded, "there is too little room for every front-end to write")
	case fill >= lowFill:
		a.report(SpaceLow, Notice, "%s space is %.0f%% full", name, 100*fill)
	case a.Buffer.Fill() >= lowFill:
		a.report(BufferFull, Notice, "the write buffer is %.0f%% full", 100*a.Buffer.Fill())
	}
}

// backedMetadata is the metadata space, less what the drives' hosts have no room for.
// It supposes that all groups are equally full.
func (a *assessment) backedMetadata() Space {
	metadata := a.contents.metadata
	usedOfSlab := int64(metadata.Fill() * float64(a.Map.Layout.SlabSize))
	freeOfSlab := a.Map.Layout.SlabSize - usedOfSlab
	allotments := make([]cluster.Allotment, len(a.Map.Drives))
	var wanted, backed int64
	for _, g := range a.Map.Groups {
		for _, x := range g.Members {
			allotments[x.Drive].Used += usedOfSlab
			allotments[x.Drive].Free += freeOfSlab
			wanted += freeOfSlab
		}
	}
	a.Backings().Limit(fabric.Fast, allotments)
	for _, allotment := range allotments {
		backed += allotment.Free
	}
	if backed < wanted {
		free := float64(metadata.Capacity-metadata.Used) * float64(backed) / float64(wanted)
		metadata.Capacity = metadata.Used + int64(free)
	}
	return metadata
}
