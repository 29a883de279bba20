// Command links names the dead links of Markdown files: those to a missing file, or to a missing heading.
//
//	go run ./test/links FILE...
package main

import (
	"bytes"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

func main() {
	status := 0
	for _, file := range os.Args[1:] {
		for _, err := range deadLinks(file) {
			fmt.Fprintf(os.Stderr, "%s: %v\n", file, err)
			status = 1
		}
	}
	os.Exit(status)
}

func deadLinks(file string) (dead []error) {
	doc, err := read(file)
	if err != nil {
		return []error{err}
	}
	for _, link := range doc.links {
		if err := follow(file, link); err != nil {
			dead = append(dead, fmt.Errorf("%s: %w", link, err))
		}
	}
	return dead
}

// follow does not follow links to other hosts.
func follow(from, link string) error {
	target, err := url.Parse(link)
	if err != nil || target.IsAbs() {
		return err
	}
	file := from
	if target.Path != "" {
		file = filepath.Join(filepath.Dir(from), target.Path)
	}
	if _, err := os.Stat(file); err != nil || target.Fragment == "" {
		return err
	}
	doc, err := read(file)
	if err == nil && !slices.Contains(doc.anchors, target.Fragment) {
		return fmt.Errorf("%s has no such heading", file)
	}
	return err
}

type document struct{ links, anchors []string }

func read(file string) (doc document, err error) {
	source, err := os.ReadFile(file)
	if err != nil {
		return doc, err
	}
	root := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	err = ast.Walk(root, func(node ast.Node, entering bool) (ast.WalkStatus, error) {
		if !entering {
			return ast.WalkContinue, nil
		}
		switch node := node.(type) {
		case *ast.Link:
			doc.links = append(doc.links, string(node.Destination))
		case *ast.Image:
			doc.links = append(doc.links, string(node.Destination))
		case *ast.Heading:
			doc.anchors = append(doc.anchors, anchor(node.Lines().Value(source)))
		}
		return ast.WalkContinue, nil
	})
	return doc, err
}

// anchor returns the name that GitHub gives to a heading.
func anchor(heading []byte) string {
	return strings.Map(func(r rune) rune {
		switch {
		case r == ' ':
			return '-'
		case r == '-', r == '_', unicode.IsLetter(r), unicode.IsDigit(r):
			return unicode.ToLower(r)
		}
		return -1
	}, string(bytes.TrimSpace(heading)))
}
