package cluster

import (
	"encoding/json"
	"errors"
	"testing"
)

func TestARebuildOfAnEarlyBuildIsRecognised(t *testing.T) {
	var m Map
	if err := json.Unmarshal([]byte(`{"Groups": [{"Members": [{"Drive": 1, "Succeeds": {"Drive": 2, "Media": 7}}]}]}`), &m); err != nil {
		t.Fatal(err)
	}
	if err := m.checkNoLineage(); !errors.Is(err, ErrFormatVersion) {
		t.Errorf("the check says %v", err)
	}
}
