package s3

import (
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"slices"
)

// A shape says which elements each element of a document may hold. One that is not named holds
// only text. encoding/xml passes over all that it has no field for, and takes the last of two.
type shape map[string][]string

// A strictDocument is refused unless it has its shape.
type strictDocument interface{ shape() shape }

// repeatable are the elements of which their parent may have more than one.
var repeatable = []string{"Object", "Rule", "Tag"}

// check is for a document that has passed decodeXML, and so is within its limits.
func (s shape) check(text []byte) error {
	in := xml.NewDecoder(bytes.NewReader(text))
	for hasRoot := false; ; {
		token, err := in.Token()
		if errors.Is(err, io.EOF) {
			return nil
		}
		root, isElement := token.(xml.StartElement)
		if err != nil || (isElement && hasRoot) {
			return errMalformedXML
		}
		if isElement {
			hasRoot = true
			if err := s.checkElement(in, root); err != nil {
				return err
			}
		}
	}
}

func (s shape) checkElement(in *xml.Decoder, element xml.StartElement) error {
	name := element.Name.Local
	for _, a := range element.Attr {
		if a.Name.Local != "xmlns" && a.Name.Space != "xmlns" {
			return errMalformedXML.saying("%s has no attribute %s.", name, a.Name.Local)
		}
	}
	allowed, holdsElements := s[name]
	seen := map[string]bool{}
	for {
		token, err := in.Token()
		if err != nil {
			return errMalformedXML
		}
		switch token := token.(type) {
		case xml.EndElement:
			return nil
		case xml.CharData:
			if holdsElements && len(bytes.TrimSpace(token)) > 0 {
				return errMalformedXML.saying("%s holds only elements, such as %s.", name, allowed[0])
			}
		case xml.StartElement:
			child := token.Name.Local
			switch {
			case !holdsElements:
				return errMalformedXML.saying("%s holds only text.", name)
			case !slices.Contains(allowed, child):
				return errNotImplemented.saying("%s is not implemented in %s.", child, name)
			case seen[child] && !slices.Contains(repeatable, child):
				return errMalformedXML.saying("%s can have only one %s.", name, child)
			}
			seen[child] = true
			if err := s.checkElement(in, token); err != nil {
				return err
			}
		}
	}
}
