package txn

import "context"

// ShownToJudge returns the value that a Judge of its leaf would see under a key.
func (db *DB) ShownToJudge(ctx context.Context, key []byte) ([]byte, error) {
	leaf, err := db.tree.Read(ctx, key)
	if err != nil {
		return nil, err
	}
	for k, value := range db.likelyRecords(leaf, key[0]) {
		if string(k) == string(key) {
			return value, nil
		}
	}
	return nil, nil
}
