package cell

import (
	"strings"
	"testing"
	"testing/synctest"
)

// Each scenario must fail on drives that do not remember their headers, or it would show nothing.
// With -deep, the rivals' writes are also lost in the middle of their calls.
func TestAnAckedUpdateSurvivesTwoDrivesThatLoseItSilently(t *testing.T) {
	for name, s := range map[string]string{
		"a reader": "quiet:u:L,L:0:5",
		"a rival":  "quiet:u,u:L@.,L@.:0:3",
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if story := exhaust(t, plot(s)); story != "" {
					t.Error(story)
				}
				if exhaust(t, plot(strings.ReplaceAll(s, string(lostWrite), string(amnesia)))) == "" {
					t.Error("nothing was found without the drives' memory")
				}
			})
		})
	}
}
