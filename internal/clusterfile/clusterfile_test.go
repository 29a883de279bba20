package clusterfile

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"testing"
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
