package csi

import (
	"cmp"
	"context"
	"log/slog"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/protobuf/types/known/timestamppb"

	"shoal/internal/csi/volume"
)

func (c *Controller) CreateSnapshot(ctx context.Context, r *spec.CreateSnapshotRequest) (*spec.CreateSnapshotResponse, error) {
	if err := cmp.Or(require("name", r.Name), require("volume ID", r.SourceVolumeId)); err != nil {
		return nil, err
	}
	if len(classParameters(r.Parameters)) > 0 {
		return nil, invalid("a VolumeSnapshotClass of this driver takes no parameters")
	}
	return withStore(ctx, c.sessions, func(s *volume.Store) (*spec.CreateSnapshotResponse, error) {
		made, err := s.CreateSnapshot(ctx, r.Name, r.SourceVolumeId)
		return &spec.CreateSnapshotResponse{Snapshot: describeSnapshot(made)}, err
	})
}

// describeSnapshot gives no size, since only a walk of all its files could tell that.
func describeSnapshot(s volume.Snapshot) *spec.Snapshot {
	return &spec.Snapshot{SnapshotId: s.ID, SourceVolumeId: s.VolumeID, CreationTime: timestamppb.New(s.Created), ReadyToUse: true}
}

func (c *Controller) DeleteSnapshot(ctx context.Context, r *spec.DeleteSnapshotRequest) (*spec.DeleteSnapshotResponse, error) {
	if err := require("snapshot ID", r.SnapshotId); err != nil {
		return nil, err
	}
	slog.Info("deleting a snapshot", "id", r.SnapshotId)
	return withStore(ctx, c.sessions, func(s *volume.Store) (*spec.DeleteSnapshotResponse, error) {
		return new(spec.DeleteSnapshotResponse), s.DeleteSnapshot(ctx, r.SnapshotId)
	})
}
