package csi

import (
	"cmp"
	"context"
	"slices"
	"strings"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"shoal/internal/csi/volume"
)

func (c *Controller) ListVolumes(ctx context.Context, r *spec.ListVolumesRequest) (*spec.ListVolumesResponse, error) {
	return withStore(ctx, c.sessions, func(s *volume.Store) (*spec.ListVolumesResponse, error) {
		all, err := s.List(ctx)
		if err != nil {
			return nil, err
		}
		page, next, err := pageOf(all, func(v volume.Volume) string { return v.ID }, r.StartingToken, int(r.MaxEntries))
		reply := &spec.ListVolumesResponse{NextToken: next}
		for _, v := range page {
			reply.Entries = append(reply.Entries, &spec.ListVolumesResponse_Entry{Volume: describeVolume(v, s.Frontends())})
		}
		return reply, err
	})
}

func (c *Controller) ListSnapshots(ctx context.Context, r *spec.ListSnapshotsRequest) (*spec.ListSnapshotsResponse, error) {
	all, err := withStore(ctx, c.sessions, func(s *volume.Store) ([]volume.Snapshot, error) {
		if r.SnapshotId == "" {
			return s.Snapshots(ctx)
		}
		found, err := s.GetSnapshot(ctx, r.SnapshotId)
		if volume.IsGone(err) {
			return nil, nil
		}
		return []volume.Snapshot{found}, err
	})
	if err != nil {
		return nil, err
	}
	if r.SourceVolumeId != "" {
		all = slices.DeleteFunc(all, func(s volume.Snapshot) bool { return s.VolumeID != r.SourceVolumeId })
	}
	page, next, err := pageOf(all, func(s volume.Snapshot) string { return s.ID }, r.StartingToken, int(r.MaxEntries))
	reply := &spec.ListSnapshotsResponse{NextToken: next}
	for _, s := range page {
		reply.Entries = append(reply.Entries, &spec.ListSnapshotsResponse_Entry{Snapshot: describeSnapshot(s)})
	}
	return reply, err
}

// tokenPrefix comes before the last ID of a page. So a token is good whatever is made or deleted meanwhile.
const tokenPrefix = "after:"

// pageOf sorts items by their IDs, and returns those after a token. A limit of 0 is none.
func pageOf[T any](items []T, idOf func(T) string, token string, limit int) (page []T, next string, _ error) {
	last, isToken := strings.CutPrefix(token, tokenPrefix)
	switch {
	case token != "" && !isToken:
		return nil, "", status.Errorf(codes.Aborted, "%q is no token of this driver; list from the start", token)
	case limit < 0:
		return nil, "", invalid("a page cannot have %d entries", limit)
	}
	page = slices.DeleteFunc(items, func(item T) bool { return idOf(item) <= last })
	slices.SortFunc(page, func(a, b T) int { return cmp.Compare(idOf(a), idOf(b)) })
	if limit == 0 || len(page) <= limit {
		return page, "", nil
	}
	return page[:limit], tokenPrefix + idOf(page[limit-1]), nil
}
