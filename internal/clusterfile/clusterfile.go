// Package clusterfile reads and writes cluster.json, which tells tools, load
// generators and fault injectors where a cluster's nodes are.
//
// Outside programs rely on the format: fields may be added, but never changed.
package clusterfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// Name is what `shoal up` calls the file, within its directory.
const Name = "cluster.json"

// A Cluster is the content of the file.
type Cluster struct {
	Frontends  []Frontend  `json:"frontends"`
	Enclosures []Enclosure `json:"enclosures"`
	AccessKey  string      `json:"access_key"`
	SecretKey  string      `json:"secret_key"`
	Region     string      `json:"region"`
	Export     string      `json:"export"`
	// These let a tool reach the enclosures without a front-end.
	Seeds     []string `json:"seeds,omitempty"`
	KeyFile   string   `json:"key_file,omitempty"`
	FabricTLS bool     `json:"fabric_tls,omitempty"`
}

// A Process is how a node was started. Running Argv again brings it back.
type Process struct {
	PID  int      `json:"pid"`
	Argv []string `json:"argv"`
}

// A Frontend serves clients. S3 and Admin are URLs; NFS and Mount are host:port.
type Frontend struct {
	Name  string `json:"name"`
	S3    string `json:"s3"`
	NFS   string `json:"nfs"`
	Mount string `json:"mount"`
	Admin string `json:"admin"`
	// Relay, if set, is the host:port of a 'shoal bench relay' on the same machine.
	Relay string `json:"relay,omitempty"`
	Process
}

// An Enclosure is the process that owns some drives, and the servers before it.
type Enclosure struct {
	Name string `json:"name"`
	Process
	Drives  []string `json:"drives"`
	Servers []Server `json:"servers"`
	// Relay is as in a Frontend.
	Relay string `json:"relay,omitempty"`
}

// A Server is one path to an enclosure.
type Server struct {
	Addr string `json:"addr"`
	Process
}

// Load reads the file at path.
func Load(path string) (*Cluster, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; start a cluster with 'shoal up', or point --cluster at its %s", err, Name)
	}
	if err != nil {
		return nil, err
	}
	c := new(Cluster)
	if err := json.Unmarshal(text, c); err != nil {
		return nil, fmt.Errorf("%s is not a cluster file: %w", path, err)
	}
	return c, nil
}

// Save replaces the file at path atomically. It holds a secret, so only its
// owner may read it.
func (c *Cluster) Save(path string) error {
	text, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	return WritePrivate(path, append(text, '\n'))
}

// WritePrivate replaces a file atomically and durably, with mode 0600.
func WritePrivate(path string, content []byte) error {
	f, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	_, err = f.Write(content)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), path); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
