package fs_test

import (
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/test/openbug"
)

// The refusal cannot even stamp the record that all such refusals share. About one run in 200 does not show that.
func TestARefusalIsFinalWhenNotOneCellIsLeft(t *testing.T) {
	openbug.OnRequest(t, "KNOWN9", `the held copy has made the file`)
	playFull(t, func(s *fullScene) {
		s.build("d/")
		s.scatter()
		create := s.create("d/refused")
		s.Must(s.b.UseEveryCell(s.Context()))
		s.b.PretendMetadataIsFull(true, true)
		time.Sleep(time.Second)
		err := s.stopWith(create, time.Second, func() {
			time.Sleep(patience)
			s.expectError(create(s.b, s.caller()), fs.ErrNoSpace)
		})
		if err == nil {
			s.Error("the held copy has made the file")
		}
	})
}
