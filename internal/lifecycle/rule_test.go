package lifecycle

import (
	"testing"
	"time"

	"shoal/internal/fs"
)

func TestAnOldFileThatHasJustComeUnderARuleIsNotDue(t *testing.T) {
	now := time.Date(2027, 1, 6, 12, 0, 0, 0, time.UTC)
	longAgo := fs.Time(now.AddDate(0, -1, 0).UnixNano())
	o := fs.Object{Attr: fs.Attr{Kind: fs.Regular, Mtime: longAgo, Ctime: longAgo}, Changed: fs.Time(now.UnixNano())}
	rule := Rule{Enabled: true, Days: 7}
	if rule.expires("k", o, now) || !rule.expires("k", o, now.AddDate(0, 0, 8)) {
		t.Error("its age does not count from the rename of its directory")
	}
}
