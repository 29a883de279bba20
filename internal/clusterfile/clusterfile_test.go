package clusterfile

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"shoal/test/fsyncs"
)

// contract is the example that outside programs were written against.
const contract = `{
  "frontends": [
    {"name": "fe0", "s3": "http://127.0.0.1:9000", "nfs": "127.0.0.1:9001", "mount": "127.0.0.1:9001",
     "admin": "http://127.0.0.1:9002", "pid": 120, "argv": ["/abs/shoal", "frontend"]}
  ],
  "enclosures": [
    {"name": "enc0", "pid": 100, "argv": ["/abs/shoal", "enclosure"],
     "drives": ["/abs/DIR/enc0/drive0"],
     "servers": [{"addr": "127.0.0.1:9100", "pid": 101, "argv": ["/abs/shoal", "server"]}]}
  ],
  "access_key": "a", "secret_key": "s", "region": "us-east-1", "export": "/"
}`

func TestContractSurvivesLoadAndSave(t *testing.T) {
	path := filepath.Join(t.TempDir(), Name)
	if err := os.WriteFile(path, []byte(contract), 0o644); err != nil {
		t.Fatal(err)
	}
	c, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	if err := c.Save(path); err != nil {
		t.Fatal(err)
	}

	saved, _ := os.ReadFile(path)
	var got, want any
	json.Unmarshal(saved, &got)
	json.Unmarshal([]byte(contract), &want)
	if !reflect.DeepEqual(got, want) {
		t.Errorf("saved:\n%s\nwant:\n%s", saved, contract)
	}
	if info, _ := os.Stat(path); info.Mode().Perm() != 0o600 {
		t.Errorf("mode is %v, want 0600", info.Mode())
	}
}

// A cluster whose key was lost with the power could not be opened again.
func TestWritePrivateSyncsTheBytesAndThenTheName(t *testing.T) {
	path := filepath.Join(t.TempDir(), Name)
	for failing, want := range map[string][]string{"bytes": {"bytes"}, "name": {"bytes", "name"}} {
		os.Remove(path)
		var synced []string
		var err error
		fsyncs.Intercept(t, func(file string) unix.Errno {
			step := "something else"
			content, _ := os.ReadFile(file)
			if _, unnamed := os.Stat(path); unnamed != nil && string(content) == "secret" {
				step = "bytes"
			} else if _, err := os.Stat(filepath.Join(file, Name)); err == nil {
				step = "name"
			}
			if synced = append(synced, step); step == failing {
				return unix.EIO
			}
			return 0
		}, func() { err = WritePrivate(path, []byte("secret")) })
		if !errors.Is(err, unix.EIO) || !slices.Equal(slices.Compact(synced), want) {
			t.Errorf("with the sync of the %s failing: %v, after syncing %q", failing, err, synced)
		}
	}
}
