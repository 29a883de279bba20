package find

import (
	"fmt"
	"regexp"
	"strings"
)

// A Glob is a pattern of find(1)'s -name. Those of package path differ: they lack [!a] and [[:digit:]], and refuse a lone [.
type Glob struct{ expression *regexp.Regexp }

// globPart is a set, an escaped character, or any other.
var globPart = regexp.MustCompile(`(?s)\[[!^]?\]?(?:\[:[a-z]+:\]|\\.|[^\]])*\]|\\.|.`)

// setPart is a class, an escaped character, or any other.
var setPart = regexp.MustCompile(`(?s)\[:[a-z]+:\]|\\.|.`)

// NewGlob refuses a pattern that could match no name.
func NewGlob(pattern string) (*Glob, error) {
	if strings.Contains(pattern, "/") && pattern != "/" {
		return nil, fmt.Errorf("the pattern %q has a slash, but is matched against names, and not paths", pattern)
	}
	expression, err := regexp.Compile("(?s)^" + globPart.ReplaceAllStringFunc(pattern, translate) + "$")
	if err != nil || strings.ToValidUTF8(pattern, "") != pattern {
		return nil, fmt.Errorf("the pattern %q is not UTF-8, or has a malformed set", pattern)
	}
	return &Glob{expression}, nil
}

func translate(part string) string {
	switch {
	case part == "*":
		return ".*"
	case part == "?":
		return "."
	case part[0] != '[' || len(part) == 1:
		return literal(part)
	}
	members, negation := part[1:len(part)-1], ""
	if strings.HasPrefix(members, "!") || strings.HasPrefix(members, "^") {
		members, negation = members[1:], "^"
	}
	if members == "" { // Its bracket was a member, so it is never closed.
		return regexp.QuoteMeta(part)
	}
	return "[" + negation + setPart.ReplaceAllStringFunc(members, func(member string) string {
		if member == "-" || strings.HasPrefix(member, "[:") {
			return member
		}
		return literal(member)
	}) + "]"
}

// literal takes a character, which may be escaped.
func literal(character string) string {
	runes := []rune(character)
	return fmt.Sprintf(`\x{%x}`, runes[len(runes)-1])
}

// Matches is safe for concurrent use.
func (g *Glob) Matches(name string) bool { return g.expression.MatchString(name) }
