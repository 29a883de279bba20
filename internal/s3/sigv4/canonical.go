package sigv4

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// appendCanonicalRequest appends the text whose hash the client signed:
//
//	method \n path \n query \n (name:value \n)... \n names \n payload
//
// expect stands for an Expect header that is signed but absent.
func appendCanonicalRequest(b []byte, s *Signature, r *http.Request, query url.Values, appendPath func([]byte, *url.URL) []byte, expect string) []byte {
	b = appendLines(b, r.Method)
	b = append(appendPath(b, r.URL), '\n')
	b = append(appendCanonicalQuery(b, query), '\n')
	for name := range strings.SplitSeq(s.headers, ";") {
		b = append(append(b, name...), ':')
		b = append(appendHeaderValue(b, r, name, expect), '\n')
	}
	return append(appendLines(b, "", s.headers), s.payload...)
}

func appendCanonicalPath(b []byte, u *url.URL) []byte {
	return AppendEscaped(b, cmp.Or(u.Path, "/"), true)
}

func appendPathAsSent(b []byte, u *url.URL) []byte { return append(b, u.EscapedPath()...) }

func appendCanonicalQuery(b []byte, query url.Values) []byte {
	if len(query) == 0 {
		return b
	}
	type parameter struct{ name, value string }
	parameters := make([]parameter, 0, 16)
	for name, values := range query {
		if name == "X-Amz-Signature" {
			continue
		}
		for _, value := range values {
			parameters = append(parameters, parameter{escaped(name), escaped(value)})
		}
	}
	slices.SortFunc(parameters, func(p, q parameter) int {
		return cmp.Or(cmp.Compare(p.name, q.name), cmp.Compare(p.value, q.value))
	})
	for i, p := range parameters {
		if i > 0 {
			b = append(b, '&')
		}
		b = append(append(append(b, p.name...), '='), p.value...)
	}
	return b
}

// appendHeaderValue joins a header's values with commas, and squeezes their spaces.
func appendHeaderValue(b []byte, r *http.Request, name, expect string) []byte {
	// net/http takes these two out of the map.
	switch name {
	case "host":
		return append(b, r.Host...)
	case "transfer-encoding":
		return append(b, strings.Join(r.TransferEncoding, ",")...)
	}
	values := headerValues(r.Header, name)
	if name == "expect" && len(values) == 0 {
		return append(b, expect...)
	}
	for i, value := range values {
		if i > 0 {
			b = append(b, ',')
		}
		for j := range len(value) {
			if j == 0 || value[j] != ' ' || value[j-1] != ' ' {
				b = append(b, value[j])
			}
		}
	}
	return b
}

// headerValues is h.Values for a lower-case name, without its allocation.
func headerValues(h http.Header, name string) []string {
	canonical := append(make([]byte, 0, 64), name...)
	for i, c := range canonical {
		if 'a' <= c && c <= 'z' && (i == 0 || canonical[i-1] == '-') {
			canonical[i] -= 'a' - 'A'
		}
	}
	return h[string(canonical)]
}

// AppendEscaped percent-encodes s as AWS does: all but letters, digits and "-._~".
func AppendEscaped(b []byte, s string, keepSlashes bool) []byte {
	const digits = "0123456789ABCDEF"
	for i := range len(s) {
		switch c := s[i]; {
		case 'a' <= c && c <= 'z', 'A' <= c && c <= 'Z', '0' <= c && c <= '9',
			c == '-', c == '.', c == '_', c == '~', c == '/' && keepSlashes:
			b = append(b, c)
		default:
			b = append(b, '%', digits[c>>4], digits[c&15])
		}
	}
	return b
}

func escaped(s string) string {
	if b := AppendEscaped(make([]byte, 0, 128), s, false); len(b) != len(s) {
		return string(b)
	}
	return s
}
