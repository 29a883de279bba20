package cell

import (
	"testing"
	"testing/synctest"

	"shoal/test/openbug"
)

func TestAnAckedUpdateSurvivesTwoDrivesThatLoseItSilently(t *testing.T) {
	openbug.Certain(t, "LOSTWRITE1", `\d was returned after \d`)
	for name, s := range map[string]string{
		"control":  "quiet:u,u:L:0:3",
		"a reader": "quiet:u:L,L:0:5",
		"a rival":  "quiet:u,u:L,L:0:3",
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if story := exhaust(t, plot(s)); story != "" {
					t.Fatal(story)
				}
			})
		})
	}
}
