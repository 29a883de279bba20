package s3_test

import (
	"encoding/xml"
	"net/url"
	"strings"
	"testing"

	"shoal/internal/project"
)

// pageAcrossTwoSnapshots lists the second page of a snapshot, before and after that has been made again.
func pageAcrossTwoSnapshots(r *rig, parameters string) {
	must(r.a.fs.AddProject(r.Context(), "/"+bucket, func(*project.Settings) {}))
	top := r.lookup(bucket).Ino
	r.put("a", "1")
	r.put("b", "2")
	must(r.a.fs.CreateSnapshot(r.Context(), top, "v1"))

	target := "/bucket?prefix=.snapshot/v1/&max-keys=1" + parameters
	var first struct{ NextMarker, NextKeyMarker, NextVersionIdMarker string }
	must(0, xml.Unmarshal([]byte(r.want("200", r.do(r.a, "GET", target, "")).body), &first))
	if first.NextMarker != "" {
		target += "&marker=" + url.QueryEscape(must(url.QueryUnescape(first.NextMarker)))
	} else {
		target += "&key-marker=" + url.QueryEscape(must(url.QueryUnescape(first.NextKeyMarker))) + "&version-id-marker=null"
		if first.NextVersionIdMarker != "null" {
			r.Errorf("a front-end of 613619b0 would refuse the version marker %q", first.NextVersionIdMarker)
		}
	}
	if second := r.want("200", r.do(r.a, "GET", target, "")); !strings.Contains(second.body, "b</Key>") {
		r.Errorf("the second page is %s", second.body)
	}

	must(0, r.a.fs.DeleteSnapshot(r.Context(), top, "v1"))
	must(r.a.fs.CreateSnapshot(r.Context(), top, "v1"))
	r.want("NoSuchKey", r.do(r.a, "GET", target, ""))
}

func TestAListingByMarkersFailsIfItsSnapshotHasBeenMadeAgain(t *testing.T) {
	for _, parameters := range []string{"", "&versions", "&encoding-type=url", "&versions&encoding-type=url"} {
		t.Run(parameters, func(t *testing.T) { pageAcrossTwoSnapshots(newRig(t), parameters) })
	}
}

func TestAKeyThatLooksLikeAMarkerIsListedOnce(t *testing.T) {
	r := newRig(t)
	keys := []string{"a", "a\tsnapshot=1", "b"}
	for _, key := range keys {
		r.put(url.PathEscape(key), "")
	}
	r.want("InvalidKey", r.do(r.a, "PUT", "/bucket/a%09//snapshot=1", ""))
	for _, goesOnFromTheLastKey := range []bool{false, true} {
		var marker string
		for _, want := range keys {
			var page struct {
				NextMarker string
				Contents   struct{ Key string }
			}
			must(0, xml.Unmarshal([]byte(r.want("200", r.do(r.a, "GET", "/bucket?max-keys=1&marker="+url.QueryEscape(marker), "")).body), &page))
			if page.Contents.Key != want {
				t.Errorf("got %q, want %q", page.Contents.Key, want)
			}
			if marker = page.NextMarker; goesOnFromTheLastKey {
				marker = page.Contents.Key
			}
		}
	}
}
