package rig

import (
	"fmt"
	"hash/crc32"
	"strings"

	"shoal/internal/nfsclient"
)

// Walk visits everything under dir, children first.
func (c *Client) Walk(dir Dir, visit func(Key, nfsclient.Object)) {
	for _, name := range c.ReadDir(dir) {
		object, err := c.Lookup(dir, name)
		c.Must("LOOKUP of the listed name "+dir.Prefix+name, err)
		if object.Attr.Type == nfsclient.Directory {
			c.Walk(Dir{dir.Prefix + name + "/", object.Handle}, visit)
		}
		visit(Key{dir, name}, object)
	}
}

// Describe returns text that changes whenever anything under dir does.
func (c *Client) Describe(dir Dir) string {
	var text strings.Builder
	c.Walk(dir, func(k Key, object nfsclient.Object) {
		a := object.Attr
		fmt.Fprintf(&text, "\t%s: id %#x, mode %o, %d links", k, a.FileID, a.Mode, a.Links)
		if a.Type == nfsclient.Regular {
			content, err := c.ReadAt(object.Handle, 0, int(a.Size))
			c.Must("READ "+k.String(), err)
			fmt.Fprintf(&text, ", %d bytes, CRC %08x", a.Size, crc32.ChecksumIEEE(content))
		}
		text.WriteByte('\n')
	})
	return text.String()
}
