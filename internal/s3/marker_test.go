package s3_test

import (
	"strings"
	"testing"
)

func TestAPageNeverEndsOnANameThatXMLAlters(t *testing.T) {
	for _, odd := range []string{"M%FCnchen", "M%1B"} {
		t.Run(odd, func(t *testing.T) {
			r := newRig(t)
			for _, key := range []string{"A", odd, "N"} {
				r.put(key, "")
				r.want("200", r.do(r.a, "POST", "/bucket/"+key+"?uploads", ""))
			}
			for _, listing := range []struct{ start, marker, next string }{
				{"max-keys=", "marker", "NextMarker"},
				{"versions&max-keys=", "key-marker", "NextKeyMarker"},
				{"uploads&max-uploads=", "key-marker", "NextKeyMarker"},
			} {
				list := func(rest string) reply { return r.do(r.b, "GET", "/bucket?"+listing.start+rest, "") }
				if page := r.want("200", list("2")).body; !strings.Contains(page, "<"+listing.next+">A<") {
					t.Errorf("the page ends elsewhere: %s", page)
				}
				afterA := "&" + listing.marker + "=A"
				r.want("200", list("2"+afterA))
				r.want("InvalidArgument", list("1"+afterA))
				r.want("200", list("1"+afterA+"&encoding-type=url"))
			}
			r.want("200", r.do(r.b, "GET", "/bucket?list-type=2&max-keys=1&start-after=A", ""))
		})
	}
}
