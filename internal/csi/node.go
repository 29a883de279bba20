package csi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"strconv"
	"strings"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"golang.org/x/sync/singleflight"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"shoal/internal/csi/volume"
	"shoal/internal/fs"
	"shoal/internal/mount"
)

// A Node mounts volumes on its machine. To stage a volume starts one native mount of it, and to publish
// it binds that into a pod. So the pods of a machine share one process, and its caches.
//
// Kubernetes stages a volume once, as its first pod wants it. A later pod may have other options, and a
// static volume's path may lead to another directory by then. Such a pod gets a mount of its own.
type Node struct {
	spec.UnimplementedNodeServer
	ID string
	// Frontends are NFS addresses. Without any, a volume is mounted through those in its context.
	Frontends []string
	Host      Host

	probes, stats singleflight.Group
}

var errOtherVolume = errors.New("its path has passed to another directory")

// maxVolumes keeps a node's mounts within its 359 privileged ports, of which each takes
// four for every front-end. The rest are for pods that need mounts of their own.
const maxVolumes = 80

func (n *Node) NodeGetInfo(context.Context, *spec.NodeGetInfoRequest) (*spec.NodeGetInfoResponse, error) {
	return &spec.NodeGetInfoResponse{NodeId: n.ID, MaxVolumesPerNode: maxVolumes}, nil
}

func (*Node) NodeGetCapabilities(context.Context, *spec.NodeGetCapabilitiesRequest) (*spec.NodeGetCapabilitiesResponse, error) {
	reply := new(spec.NodeGetCapabilitiesResponse)
	for _, call := range []spec.NodeServiceCapability_RPC_Type{
		spec.NodeServiceCapability_RPC_STAGE_UNSTAGE_VOLUME,
		spec.NodeServiceCapability_RPC_GET_VOLUME_STATS,
	} {
		kind := &spec.NodeServiceCapability_Rpc{Rpc: &spec.NodeServiceCapability_RPC{Type: call}}
		reply.Capabilities = append(reply.Capabilities, &spec.NodeServiceCapability{Type: kind})
	}
	return reply, nil
}

// A stagingRequest is one to stage a volume, or to publish it.
type stagingRequest interface {
	GetVolumeId() string
	GetVolumeContext() map[string]string
	GetVolumeCapability() *spec.VolumeCapability
	GetStagingTargetPath() string
}

func (n *Node) NodeStageVolume(ctx context.Context, r *spec.NodeStageVolumeRequest) (*spec.NodeStageVolumeResponse, error) {
	_, err := n.stage(ctx, r)
	return new(spec.NodeStageVolumeResponse), err
}

func (n *Node) stage(ctx context.Context, r stagingRequest) (mount.Source, error) {
	capability := r.GetVolumeCapability()
	if err := cmp.Or(checkPlace(r.GetVolumeId(), "staging path", r.GetStagingTargetPath()), checkCapabilities(capability)); err != nil {
		return mount.Source{}, err
	}
	source, err := n.sourceOf(r)
	if err != nil {
		return mount.Source{}, err
	}
	suits := func(m mounted) bool { return m.path == source.Path }
	return source, n.ensureMounted(ctx, r.GetVolumeId(), r.GetStagingTargetPath(), suits, func(p *mountPoint) error {
		return p.notingOptions(mountOptions(capability), func() error {
			return n.Host.startMount(ctx, source, p, mountOptions(capability))
		})
	})
}

func (n *Node) sourceOf(r stagingRequest) (mount.Source, error) {
	dir := r.GetVolumeContext()[pathKey]
	if volume.IsStatic(r.GetVolumeId()) {
		dir = r.GetVolumeId()
	}
	if !path.IsAbs(dir) {
		return mount.Source{}, status.Errorf(codes.NotFound, "volume %q has no path; the handle of a static one is a directory, such as /corpus", r.GetVolumeId())
	}
	frontends := cmp.Or(strings.Join(n.Frontends, ","), r.GetVolumeContext()[frontendsKey])
	source, err := mount.ParseSource("nfs://" + frontends + dir)
	if err != nil || source.Path != path.Clean(dir) {
		return mount.Source{}, status.Errorf(codes.FailedPrecondition, "%q is no list of front-ends; give the driver --frontends", frontends)
	}
	return source, nil
}

// NodePublishVolume stages the volume too. Kubernetes does not do that again if the mount's process has died.
func (n *Node) NodePublishVolume(ctx context.Context, r *spec.NodePublishVolumeRequest) (*spec.NodePublishVolumeResponse, error) {
	if err := checkPlace(r.VolumeId, "target path", r.TargetPath); err != nil {
		return nil, err
	}
	source, err := n.stage(ctx, r)
	if err != nil {
		return nil, err
	}
	readOnly := r.Readonly || isReadOnly(r.VolumeCapability)
	// The mount of a snapshot is read-only, whatever was asked for.
	isInSnapshot := strings.Contains(source.Path, "/"+fs.SnapshotsName+"/")
	suits := func(m mounted) bool {
		return m.path == source.Path && (m.isReadOnly == readOnly || (m.isReadOnly && isInSnapshot))
	}
	return new(spec.NodePublishVolumeResponse), n.ensureMounted(ctx, r.VolumeId, r.TargetPath, suits, func(p *mountPoint) error {
		return n.publish(ctx, r, source, p)
	})
}

// publish binds the staged mount if that is just what the pod has asked for, and otherwise starts another.
//
// A binding's own flag does not make a volume read-only: a container's runtime clears it, unless the pod
// or the PersistentVolume says readOnly. So a capability that is read-only needs a mount that is.
func (n *Node) publish(ctx context.Context, r *spec.NodePublishVolumeRequest, source mount.Source, p *mountPoint) error {
	staged, err := openStaged(r.StagingTargetPath)
	if err != nil {
		return err
	}
	defer staged.close()
	options := mountOptions(r.VolumeCapability)
	isAlike := staged.hasOptions(options)
	if isAlike && !volume.IsStatic(r.VolumeId) {
		return p.bind(staged, r.Readonly)
	}
	if r.Readonly {
		options = append(options, "ro")
	}
	if err := n.Host.startMount(ctx, source, p, options); err != nil || !isAlike {
		return err
	}
	// The new mount shows where the path leads now. It is needed only if that is elsewhere.
	current, err := n.topOf(ctx, p.dir)
	if err != nil {
		return err
	}
	if old, err := n.topOf(ctx, r.StagingTargetPath); err != nil || old != current || !staged.isStillAt(r.StagingTargetPath) {
		return nil
	}
	if err := p.detach(); err != nil {
		return err
	}
	return p.bind(staged, r.Readonly)
}

// ensureMounted calls attach, unless dir has a living mount of the volume that suits.
func (n *Node) ensureMounted(ctx context.Context, volumeID, dir string, suits func(mounted) bool, attach func(*mountPoint) error) error {
	p, err := makeMountPoint(ctx, dir)
	if err != nil {
		return err
	}
	defer p.unlock()
	found, err := mountedAt(p.dir)
	switch {
	case errors.Is(err, errNotMounted):
		return n.attachVolume(ctx, volumeID, p, attach)
	case err != nil:
		return err
	case !suits(found):
		return status.Errorf(codes.AlreadyExists, "%s has another mount: %s, with read-only %t", dir, found.path, found.isReadOnly)
	}
	_, err = n.statfs(ctx, p.dir)
	if err == nil {
		err = n.requireVolume(ctx, volumeID, p)
	}
	if errors.Is(err, errOtherVolume) {
		return status.Errorf(codes.AlreadyExists, "%s has another mount: %v", dir, err)
	}
	hasLostItsTop := volume.IsStatic(volumeID) && errors.Is(err, unix.ESTALE)
	if !isDead(err) && !hasLostItsTop {
		return err
	}
	slog.Warn("replacing a mount whose process has died, or whose directory has gone", "dir", dir, "error", err)
	if err := p.detach(); err != nil {
		return err
	}
	return n.attachVolume(ctx, volumeID, p, attach)
}

// attachVolume calls attach, and undoes that if it has mounted anything but the volume.
func (n *Node) attachVolume(ctx context.Context, volumeID string, p *mountPoint, attach func(*mountPoint) error) error {
	if err := attach(p); err != nil {
		return err
	}
	err := n.requireVolume(ctx, volumeID, p)
	if errors.Is(err, errOtherVolume) {
		return cmp.Or(p.detach(), err)
	}
	return err
}

// requireVolume checks the inode at a mount's top. A mount is made by a path, which may have passed to another
// team's volume. But it then keeps its top, and inode numbers are never reused. A static volume is only a path.
func (n *Node) requireVolume(ctx context.Context, volumeID string, p *mountPoint) error {
	if volume.IsStatic(volumeID) {
		return nil
	}
	top, err := n.topOf(ctx, p.dir)
	if err == nil && top != uint64(volume.TopOf(volumeID)) {
		return fmt.Errorf("volume %q: %w", volumeID, errOtherVolume)
	}
	return err
}

// topOf returns the number of the inode at a mount's top.
func (n *Node) topOf(ctx context.Context, dir string) (uint64, error) {
	found, err := mountedAt(dir)
	if err != nil {
		return 0, err
	}
	return share(ctx, &n.stats, strconv.Itoa(found.id), func(context.Context) (uint64, error) {
		var s unix.Stat_t
		err := unix.Stat(dir, &s)
		return s.Ino, err
	})
}

func (*Node) NodeUnpublishVolume(ctx context.Context, r *spec.NodeUnpublishVolumeRequest) (*spec.NodeUnpublishVolumeResponse, error) {
	if err := checkPlace(r.VolumeId, "target path", r.TargetPath); err != nil {
		return nil, err
	}
	return new(spec.NodeUnpublishVolumeResponse), atMountPoint(ctx, r.TargetPath, (*mountPoint).remove)
}

func (*Node) NodeUnstageVolume(ctx context.Context, r *spec.NodeUnstageVolumeRequest) (*spec.NodeUnstageVolumeResponse, error) {
	if err := checkPlace(r.VolumeId, "staging path", r.StagingTargetPath); err != nil {
		return nil, err
	}
	return new(spec.NodeUnstageVolumeResponse), atMountPoint(ctx, r.StagingTargetPath, (*mountPoint).detach)
}

func (n *Node) NodeGetVolumeStats(ctx context.Context, r *spec.NodeGetVolumeStatsRequest) (*spec.NodeGetVolumeStatsResponse, error) {
	if err := cmp.Or(require("volume ID", r.VolumeId), require("volume path", r.VolumePath)); err != nil {
		return nil, err
	}
	if _, err := mountedAt(r.VolumePath); err != nil {
		return nil, err
	}
	s, err := n.statfs(ctx, r.VolumePath)
	if isDead(err) {
		err = fmt.Errorf("the process of the mount at %s has died; delete its pod: %w", r.VolumePath, err)
	}
	inBytes := func(blocks uint64) int64 { return int64(blocks) * s.Bsize }
	return &spec.NodeGetVolumeStatsResponse{Usage: []*spec.VolumeUsage{
		{Unit: spec.VolumeUsage_BYTES, Total: inBytes(s.Blocks), Used: inBytes(s.Blocks - s.Bfree), Available: inBytes(s.Bavail)},
		{Unit: spec.VolumeUsage_INODES, Total: int64(s.Files), Used: int64(s.Files - s.Ffree), Available: int64(s.Ffree)},
	}}, err
}

// statfs waits while the cluster is out of reach. Calls that give up then leave one thread behind, between them.
func (n *Node) statfs(ctx context.Context, dir string) (unix.Statfs_t, error) {
	return share(ctx, &n.probes, dir, func(context.Context) (s unix.Statfs_t, _ error) {
		err := unix.Statfs(dir, &s)
		return s, err
	})
}

// isDead reports whether a call has failed because its mount's process has ended.
func isDead(err error) bool {
	return errors.Is(err, unix.ENOTCONN) || errors.Is(err, unix.ECONNABORTED)
}

func checkPlace(volumeID, field, dir string) error {
	if !path.IsAbs(dir) {
		return invalid("the %s must be absolute, and is %q", field, dir)
	}
	return require("volume ID", volumeID)
}
