package main

import (
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"

	"shoal/internal/history"
	"shoal/test/testtier"
)

func TestDestructiveCommandsLeaveRecords(t *testing.T) {
	testtier.Long(t)
	shape := smallCluster
	shape.Enclosures = 5
	_, o := startCluster(t, shape)
	o.store()
	commands := []string{
		"project add /corpus --trash 1h", "snapshot create /corpus v1", "clone --replace /corpus/.snapshot/v1/inline /corpus/buffered",
		"snapshot delete /corpus v1", "rm /corpus/inline", "trash empty /corpus", "rm -r /corpus", "fsck --repair",
		"drain enc4/drive0 --yes", "key revoke " + o.file.AccessKey,
	}
	for _, command := range commands {
		o.run(strings.Fields(command)...)
	}
	const failing = "rm -r /missing"
	o.refused("does not exist", strings.Fields(failing)...)
	for _, harmless := range []string{"key list", "export list", "locks list", "project list", "history"} {
		o.run(strings.Fields(harmless)...)
	}
	shoal("drain", "enc3/drive0", "--cluster", o.path) // It is not confirmed.

	// Another operator's machine lacks this one's file.
	o.must(os.Remove(string(history.FileBeside(o.file.KeyFile))))
	var records []history.Record
	o.must(json.Unmarshal([]byte(o.run("history", "--json", "--since", "1h")), &records))
	host, _ := os.Hostname()
	var got []string
	for _, r := range records {
		command := strings.TrimSuffix(strings.TrimPrefix(r.Command, "shoal "), " --cluster "+o.path)
		if r.UID != os.Getuid() || r.User == "" || r.Host != host || r.IsLocal || (r.Outcome == history.Done) == (command == failing) {
			t.Errorf("a record is %+v", r)
		}
		got = append(got, command)
	}
	if want := append(commands, failing); !slices.Equal(got, want) {
		t.Errorf("the history has\n%q, want\n%q", got, want)
	}
	if table := o.run("history"); !strings.Contains(table, "shoal rm -r /corpus") {
		t.Errorf("the table is:\n%s", table)
	}
}
