package csi

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"strings"
	"time"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"shoal/internal/csi/volume"
	"shoal/internal/pace"
)

const (
	// defaultQuota is for a request that names no size. Kubernetes always names one.
	defaultQuota = 1 << 30
	// maxFrontends is how many addresses a volume's context has. A mount needs only one that answers.
	maxFrontends = 8
	// The first sweep comes once the session of a controller that was killed has been evicted.
	firstSweep, sweepPeriod = time.Minute, time.Hour
	// reservedPrefix begins the parameters that Kubernetes adds to those of a StorageClass.
	reservedPrefix = "csi.storage.k8s.io/"
)

// A ClassParser turns the parameters of a StorageClass into a volume's owner and settings.
type ClassParser func(parameters map[string]string) (volume.Spec, error)

// A Controller makes, grows and deletes volumes and their snapshots.
type Controller struct {
	spec.UnimplementedControllerServer
	sessions   *sessions
	parseClass ClassParser
	creations  creations
}

// NewController returns one for the volumes in dir, which is a clean path in the cluster.
func NewController(join Joiner, dir string, parseClass ClassParser) *Controller {
	return &Controller{sessions: &sessions{join: join, dir: dir}, parseClass: parseClass}
}

func (*Controller) ControllerGetCapabilities(context.Context, *spec.ControllerGetCapabilitiesRequest) (*spec.ControllerGetCapabilitiesResponse, error) {
	reply := new(spec.ControllerGetCapabilitiesResponse)
	for _, call := range []spec.ControllerServiceCapability_RPC_Type{
		spec.ControllerServiceCapability_RPC_CREATE_DELETE_VOLUME,
		spec.ControllerServiceCapability_RPC_LIST_VOLUMES,
		spec.ControllerServiceCapability_RPC_EXPAND_VOLUME,
		spec.ControllerServiceCapability_RPC_CLONE_VOLUME,
		spec.ControllerServiceCapability_RPC_CREATE_DELETE_SNAPSHOT,
		spec.ControllerServiceCapability_RPC_LIST_SNAPSHOTS,
	} {
		kind := &spec.ControllerServiceCapability_Rpc{Rpc: &spec.ControllerServiceCapability_RPC{Type: call}}
		reply.Capabilities = append(reply.Capabilities, &spec.ControllerServiceCapability{Type: kind})
	}
	return reply, nil
}

func (c *Controller) CreateVolume(ctx context.Context, r *spec.CreateVolumeRequest) (*spec.CreateVolumeResponse, error) {
	wanted, err := c.specOf(r)
	if err != nil {
		return nil, err
	}
	// A clone of many files outlasts Kubernetes' patience. So it goes on, and the repeated call waits for it.
	v, err := c.creations.await(ctx, r.Name, wanted, func(ctx context.Context) (volume.Volume, error) {
		return withStore(ctx, c.sessions, func(s *volume.Store) (volume.Volume, error) { return s.Create(ctx, r.Name, wanted) })
	})
	if err != nil {
		return nil, err
	}
	hasSameSource := v.FromVolume == wanted.FromVolume && v.FromSnapshot == wanted.FromSnapshot
	if !hasSameSource || !maps.Equal(v.Parameters, wanted.Parameters) || !fits(v.Quota, r.CapacityRange) {
		return nil, fmt.Errorf("%w: %s has another size, source or class", volume.ErrConflict, v.Path)
	}
	slog.Info("volume created", "id", v.ID, "path", v.Path, "quota", v.Quota)
	return withStore(ctx, c.sessions, func(s *volume.Store) (*spec.CreateVolumeResponse, error) {
		return &spec.CreateVolumeResponse{Volume: describeVolume(v, s.Frontends())}, nil
	})
}

func (c *Controller) specOf(r *spec.CreateVolumeRequest) (volume.Spec, error) {
	quota, badSize := quotaFor(r.CapacityRange)
	if err := cmp.Or(require("name", r.Name), checkCapabilities(r.VolumeCapabilities...), badSize); err != nil {
		return volume.Spec{}, err
	}
	if len(r.MutableParameters) > 0 {
		return volume.Spec{}, invalid("a volume cannot have a VolumeAttributesClass; 'shoal project add' changes its settings")
	}
	parameters := classParameters(r.Parameters)
	wanted, err := c.parseClass(parameters)
	if err != nil {
		return volume.Spec{}, invalid("%v", err)
	}
	source := r.VolumeContentSource
	wanted.Origin = volume.Origin{FromVolume: source.GetVolume().GetVolumeId(), FromSnapshot: source.GetSnapshot().GetSnapshotId(), Parameters: parameters}
	wanted.Settings.Quota = quota
	if source != nil {
		err = require("ID of its source", wanted.FromVolume+wanted.FromSnapshot)
	}
	return wanted, err
}

func classParameters(all map[string]string) map[string]string {
	own := maps.Clone(all)
	maps.DeleteFunc(own, func(name, _ string) bool { return strings.HasPrefix(name, reservedPrefix) })
	return own
}

func quotaFor(size *spec.CapacityRange) (int64, error) {
	least, most := size.GetRequiredBytes(), size.GetLimitBytes()
	if least < 0 || most < 0 || (most != 0 && least > most) {
		return 0, invalid("no size lies between %d and %d bytes", least, most)
	}
	return cmp.Or(least, most, defaultQuota), nil
}

// fits reports whether a quota lies in a range. For both, 0 means that there is no limit.
func fits(quota int64, size *spec.CapacityRange) bool {
	if quota == 0 {
		return size.GetLimitBytes() == 0
	}
	return size.GetRequiredBytes() <= quota && quota <= cmp.Or(size.GetLimitBytes(), quota)
}

func describeVolume(v volume.Volume, frontends []string) *spec.Volume {
	frontends = frontends[:min(len(frontends), maxFrontends)]
	described := &spec.Volume{
		VolumeId: v.ID, CapacityBytes: v.Quota,
		VolumeContext: map[string]string{pathKey: v.Path, frontendsKey: strings.Join(frontends, ",")},
	}
	switch {
	case v.FromVolume != "":
		source := &spec.VolumeContentSource_VolumeSource{VolumeId: v.FromVolume}
		described.ContentSource = &spec.VolumeContentSource{Type: &spec.VolumeContentSource_Volume{Volume: source}}
	case v.FromSnapshot != "":
		source := &spec.VolumeContentSource_SnapshotSource{SnapshotId: v.FromSnapshot}
		described.ContentSource = &spec.VolumeContentSource{Type: &spec.VolumeContentSource_Snapshot{Snapshot: source}}
	}
	return described
}

func (c *Controller) DeleteVolume(ctx context.Context, r *spec.DeleteVolumeRequest) (*spec.DeleteVolumeResponse, error) {
	if err := require("volume ID", r.VolumeId); err != nil {
		return nil, err
	}
	slog.Info("deleting a volume", "id", r.VolumeId)
	return withStore(ctx, c.sessions, func(s *volume.Store) (*spec.DeleteVolumeResponse, error) {
		return new(spec.DeleteVolumeResponse), s.Delete(ctx, r.VolumeId)
	})
}

// ControllerExpandVolume leaves nothing for the nodes to do, since the front-ends keep the quota.
func (c *Controller) ControllerExpandVolume(ctx context.Context, r *spec.ControllerExpandVolumeRequest) (*spec.ControllerExpandVolumeResponse, error) {
	if r.CapacityRange.GetRequiredBytes() == 0 && r.CapacityRange.GetLimitBytes() == 0 {
		return nil, invalid("the request has no size")
	}
	quota, badSize := quotaFor(r.CapacityRange)
	if err := cmp.Or(require("volume ID", r.VolumeId), badSize); err != nil {
		return nil, err
	}
	return withStore(ctx, c.sessions, func(s *volume.Store) (*spec.ControllerExpandVolumeResponse, error) {
		v, err := s.Grow(ctx, r.VolumeId, quota)
		if err == nil && !fits(v.Quota, r.CapacityRange) {
			err = status.Errorf(codes.OutOfRange, "%s is larger already, and a volume cannot shrink", v.Path)
		}
		return &spec.ControllerExpandVolumeResponse{CapacityBytes: cmp.Or(v.Quota, quota)}, err
	})
}

func (c *Controller) ValidateVolumeCapabilities(ctx context.Context, r *spec.ValidateVolumeCapabilitiesRequest) (*spec.ValidateVolumeCapabilitiesResponse, error) {
	if err := require("volume ID", r.VolumeId); err != nil {
		return nil, err
	}
	refusal := checkCapabilities(r.VolumeCapabilities...)
	if len(r.VolumeCapabilities) == 0 {
		return nil, refusal
	}
	return withStore(ctx, c.sessions, func(s *volume.Store) (*spec.ValidateVolumeCapabilitiesResponse, error) {
		_, err := s.Get(ctx, r.VolumeId)
		if refusal != nil {
			return &spec.ValidateVolumeCapabilitiesResponse{Message: status.Convert(refusal).Message()}, err
		}
		confirmed := &spec.ValidateVolumeCapabilitiesResponse_Confirmed{VolumeCapabilities: r.VolumeCapabilities}
		return &spec.ValidateVolumeCapabilitiesResponse{Confirmed: confirmed}, err
	})
}

func (c *Controller) keepSweeping(ctx context.Context) {
	for pause := firstSweep; pace.Sleep(ctx, pause) == nil; pause = sweepPeriod {
		_, err := withStore(ctx, c.sessions, func(s *volume.Store) (any, error) { return nil, s.Sweep(ctx) })
		if err != nil {
			slog.Warn("what interrupted calls have left stays until the next sweep", "error", err)
		}
	}
}
