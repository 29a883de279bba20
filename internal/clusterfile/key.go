package clusterfile

import (
	"bytes"
	"fmt"
	"os"
)

// minKey is the length of 128 random bits in base64.
const minKey = 22

// ReadKey returns the cluster's key, which is the text of the file at path.
// Whoever holds it can read and overwrite every drive.
func ReadKey(path string) ([]byte, error) {
	const remedy = "copy the cluster's key there, or make one for a new cluster with 'head -c 32 /dev/urandom | base64'"
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%w; %s", err, remedy)
	}
	key := bytes.TrimSpace(text)
	if len(key) < minKey {
		return nil, fmt.Errorf("%s is too short to be a key; %s", path, remedy)
	}
	return key, nil
}
