// Package csi serves the Container Storage Interface, by which Kubernetes gets volumes.
//
// The controller makes them, and needs the cluster's key. A node mounts them, and needs none. Neither
// keeps any state of its own: the controller's is in the cluster (see package volume), and a node's is
// the kernel's table of mounts. So a driver may be killed at any point, and the call repeated on another.
package csi

import (
	"context"
	"log/slog"
	"net"
	"path"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"shoal/internal/fabric/release"
)

// DriverName is what a StorageClass or a PersistentVolume calls the driver.
const DriverName = "csi.shoal"

// The keys of a volume's context, which Kubernetes takes from the controller to the nodes.
const (
	pathKey      = "path"
	frontendsKey = "frontends"
)

// Serve answers calls until ctx ends. The controller or the node may be nil. Mounts are left as they are.
func Serve(ctx context.Context, l net.Listener, controller *Controller, node *Node) error {
	server := grpc.NewServer(grpc.UnaryInterceptor(reportFailure))
	spec.RegisterIdentityServer(server, identity{hasController: controller != nil})
	if controller != nil {
		spec.RegisterControllerServer(server, controller)
		defer controller.sessions.close()
		go controller.keepSweeping(ctx)
	}
	if node != nil {
		spec.RegisterNodeServer(server, node)
	}
	defer context.AfterFunc(ctx, server.Stop)()
	if err := server.Serve(l); ctx.Err() == nil {
		return err
	}
	return nil
}

// reportFailure logs a call's error, and gives it a code. It logs no request, since those may have secrets.
func reportFailure(ctx context.Context, request any, call *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	reply, err := handle(ctx, request)
	if err != nil {
		slog.Warn("a call has failed", "call", path.Base(call.FullMethod), "error", err)
		return nil, withCode(err)
	}
	return reply, nil
}

type identity struct {
	spec.UnimplementedIdentityServer
	hasController bool
}

func (identity) GetPluginInfo(context.Context, *spec.GetPluginInfoRequest) (*spec.GetPluginInfoResponse, error) {
	return &spec.GetPluginInfoResponse{Name: DriverName, VendorVersion: release.Version()}, nil
}

func (i identity) GetPluginCapabilities(context.Context, *spec.GetPluginCapabilitiesRequest) (*spec.GetPluginCapabilitiesResponse, error) {
	reply := new(spec.GetPluginCapabilitiesResponse)
	if i.hasController {
		controller := &spec.PluginCapability_Service{Type: spec.PluginCapability_Service_CONTROLLER_SERVICE}
		growth := &spec.PluginCapability_VolumeExpansion{Type: spec.PluginCapability_VolumeExpansion_ONLINE}
		reply.Capabilities = []*spec.PluginCapability{
			{Type: &spec.PluginCapability_Service_{Service: controller}},
			{Type: &spec.PluginCapability_VolumeExpansion_{VolumeExpansion: growth}},
		}
	}
	return reply, nil
}

// Probe does not ask the cluster, whose faults a restart of the driver would not cure.
func (identity) Probe(context.Context, *spec.ProbeRequest) (*spec.ProbeResponse, error) {
	return &spec.ProbeResponse{Ready: wrapperspb.Bool(true)}, nil
}
