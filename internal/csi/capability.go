package csi

import (
	"slices"
	"strings"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
)

// allowedOptions leaves out those of "shoal mount" that would reach into the node, such as log-file, suid and dev.
var allowedOptions = []string{
	"write-behind", "cache", "dir-cache", "memory", "wait", "trust-clock",
	"ro", "rw", "noexec", "nosuid", "nodev", "noatime", "nodiratime", "relatime", "hard", "defaults",
}

func checkCapabilities(all ...*spec.VolumeCapability) error {
	if len(all) == 0 {
		return invalid("the request has no volume capability")
	}
	for _, c := range all {
		switch {
		case c.GetBlock() != nil:
			return invalid("a volume is a directory, and cannot be a block device; use volumeMode: Filesystem")
		case c.GetMount() == nil:
			return invalid("the request has no volume capability, or one without an access type")
		case c.GetAccessMode().GetMode() == spec.VolumeCapability_AccessMode_UNKNOWN:
			return invalid("a volume capability has no access mode")
		}
		for _, option := range mountOptions(c) {
			if name, _, _ := strings.Cut(option, "="); !slices.Contains(allowedOptions, name) {
				return invalid("a volume cannot have the mount option %q; choose among %s", name, strings.Join(allowedOptions, ", "))
			}
		}
	}
	return nil
}

func mountOptions(c *spec.VolumeCapability) (options []string) {
	for _, flag := range c.GetMount().GetMountFlags() {
		options = append(options, strings.Split(flag, ",")...)
	}
	switch c.GetAccessMode().GetMode() {
	case spec.VolumeCapability_AccessMode_SINGLE_NODE_READER_ONLY, spec.VolumeCapability_AccessMode_MULTI_NODE_READER_ONLY:
		options = append(options, "ro")
	}
	return options
}

func isReadOnly(c *spec.VolumeCapability) bool { return slices.Contains(mountOptions(c), "ro") }
