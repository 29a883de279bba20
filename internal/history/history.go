// Package history records who has run each command that changes a cluster.
//
// A record is written before its command acts, and again with the outcome. So a command that is killed leaves one too.
// Records are kept in the cluster. But the commands that mend a cluster must run while it can store nothing, and the
// record is never a reason to refuse one. So what the cluster cannot take goes into a file on the command's machine.
package history

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/user"
	"slices"
	"strconv"
	"strings"
	"time"
)

// An Outcome says how a command has ended.
type Outcome string

const (
	// Unfinished is for a command that is still running, or was killed. It may have done any part of its work.
	Unfinished Outcome = "unfinished"
	Done       Outcome = "done"
	Failed     Outcome = "failed"
)

// A Record is of one run of a command. Its JSON is both what is stored and what programs are shown, so it only gains fields.
type Record struct {
	// Time is when it began. ID tells it from others of that time.
	Time time.Time `json:"time"`
	ID   uint32    `json:"id"`
	// User is the account that it ran as, and Login the one that had logged in, if that was another, as under sudo.
	User    string  `json:"user"`
	UID     int     `json:"uid"`
	Login   string  `json:"login,omitempty"`
	Host    string  `json:"host"`
	Command string  `json:"command"`
	Outcome Outcome `json:"outcome"`
	Error   string  `json:"error,omitempty"`
	// IsLocal says that it was read from this machine's file, and that the cluster lacks it.
	IsLocal bool `json:"local,omitempty"`
}

// These bound the fields in JSON, so that a record fits into the tree.
const maxName, maxCommand, maxError = 66, 840, 180

// Begin describes the running process. The words of its command line must hold no secret.
func Begin(now time.Time, words []string) Record {
	quoted := slices.Clone(words)
	for i, word := range words {
		if q := strconv.Quote(word); word == "" || strings.Contains(word, " ") || q[1:len(q)-1] != word {
			quoted[i] = q
		}
	}
	host, _ := os.Hostname() // A record is better than none.
	r := Record{
		Time: now.UTC(), ID: rand.Uint32(), User: Shorten(nameOf(strconv.Itoa(os.Getuid())), maxName), UID: os.Getuid(),
		Login: Shorten(login(), maxName), Host: Shorten(host, maxName), Command: Shorten(strings.Join(quoted, " "), maxCommand), Outcome: Unfinished,
	}
	if r.Login == r.User {
		r.Login = ""
	}
	return r
}

// End returns the record with its outcome.
func (r Record) End(failure error) Record {
	r.Outcome = Done
	if failure != nil {
		r.Outcome, r.Error = Failed, Shorten(failure.Error(), maxError)
	}
	return r
}

func nameOf(uid string) string {
	if u, err := user.LookupId(uid); err == nil {
		return u.Username
	}
	return uid
}

// login prefers the kernel's word, which survives su and sudo.
func login() string {
	const nobody = "4294967295"
	if uid, err := os.ReadFile("/proc/self/loginuid"); err == nil && string(uid) != nobody {
		return nameOf(string(uid))
	}
	return os.Getenv("SUDO_USER")
}

// Shorten leaves out the middle of a text, until it takes at most so many bytes in JSON.
func Shorten(text string, limit int) string {
	runes := []rune(text)
	for half := min(len(runes), limit) / 2; ; half-- {
		if encoded, _ := json.Marshal(text); len(encoded) <= limit || half < 0 { // A string always has a form.
			return text
		}
		text = string(runes[:half]) + "..." + string(runes[len(runes)-half:])
	}
}

func decode(encoded []byte) (r Record, _ error) {
	if err := json.Unmarshal(encoded, &r); err != nil || r.Time.IsZero() {
		return r, fmt.Errorf("a record of the history cannot be read: %.80q", encoded)
	}
	return r, nil
}

// Merge joins lists in the order of time. Of the records of one run it keeps the first that has an outcome.
func Merge(lists ...[]Record) []Record {
	byRun := func(a, b Record) int { return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.ID, b.ID)) }
	all := slices.Concat(lists...)
	slices.SortStableFunc(all, byRun)
	var merged []Record
	for _, r := range all {
		switch last := len(merged) - 1; {
		case last < 0 || byRun(merged[last], r) != 0:
			merged = append(merged, r)
		case merged[last].Outcome == Unfinished:
			merged[last].Outcome, merged[last].Error = r.Outcome, r.Error
		}
	}
	return merged
}

// ErrNoFeature means that the cluster keeps no records until it is upgraded.
var ErrNoFeature = errors.New("the cluster lacks the feature history")
