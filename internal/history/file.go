package history

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"time"
)

// A File is the path of a machine's own records, each a line of JSON.
type File string

// FileBeside returns the one that belongs to a cluster's key. Whoever can run a command has that key.
func FileBeside(keyFile string) File { return File(keyFile + ".history") }

// Append returns once the record is durable.
func (f File) Append(r Record) error {
	encoded, err := json.Marshal(r)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(string(f), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o660)
	if err != nil {
		return err
	}
	// The first newline keeps a line that was cut short from spoiling this one.
	_, err = file.WriteString("\n" + string(encoded) + "\n")
	return errors.Join(err, file.Sync(), file.Close())
}

// Load returns the records from a time on. It passes over lines that were cut short.
func (f File) Load(since time.Time) (records []Record, _ error) {
	lines, err := os.ReadFile(string(f))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for line := range bytes.Lines(lines) {
		if r, err := decode(line); err == nil && !r.Time.Before(since) {
			r.IsLocal = true
			records = append(records, r)
		}
	}
	return records, err
}
