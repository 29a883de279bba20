package s3

import (
	"net/http"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"

	"shoal/internal/fs"
	"shoal/internal/s3/sigv4"
)

// A document is an XML response under construction. It is written by hand
// because encoding/xml would cost more than the listing that it encodes.
type document struct {
	b    []byte
	root string
	// urlEncoded is encoding-type=url: the only way to list every possible name,
	// since XML cannot carry all bytes.
	urlEncoded bool
}

var documents = sync.Pool{New: func() any { return new(document) }}

// maxPooled bounds the buffers that are used again. The next document may be an error
// for a stranger, who pays for nothing and can hold it by not taking the answer.
const maxPooled = 16 << 10

func (d *document) free() {
	if cap(d.b) <= maxPooled {
		documents.Put(d)
	}
}

func newDocument(root string) *document {
	d := documents.Get().(*document)
	*d = document{b: d.b[:0], root: root}
	d.raw(`<?xml version="1.0" encoding="UTF-8"?>`+"\n<", root)
	if root != "Error" {
		d.raw(` xmlns="http://s3.amazonaws.com/doc/2006-03-01/"`)
	}
	d.raw(">")
	return d
}

func (d *document) raw(pieces ...string) {
	for _, piece := range pieces {
		d.b = append(d.b, piece...)
	}
}

func (d *document) open(element string)  { d.raw("<", element, ">") }
func (d *document) close(element string) { d.raw("</", element, ">") }

func (d *document) text(element, value string) {
	d.open(element)
	d.escape(value)
	d.close(element)
}

// optional leaves out an empty value.
func (d *document) optional(element, value string) {
	if value != "" {
		d.text(element, value)
	}
}

// name writes a key, or a piece of one.
func (d *document) name(element, value string) {
	d.open(element)
	if d.urlEncoded {
		d.b = sigv4.AppendEscaped(d.b, value, true)
	} else {
		d.escape(value)
	}
	d.close(element)
}

func (d *document) number(element string, value int64) {
	d.open(element)
	d.b = strconv.AppendInt(d.b, value, 10)
	d.close(element)
}

func (d *document) boolean(element string, value bool) { d.text(element, strconv.FormatBool(value)) }

// time writes whole seconds, to agree with Last-Modified.
func (d *document) time(element string, t fs.Time) {
	d.open(element)
	d.b = t.Std().UTC().AppendFormat(d.b, "2006-01-02T15:04:05Z07:00")
	d.b = append(d.b[:len(d.b)-1], ".000Z"...)
	d.close(element)
}

// user describes an owner, whom Shoal knows only by uid.
func (d *document) user(element string, uid uint32) {
	d.open(element)
	d.number("ID", int64(uid))
	d.number("DisplayName", int64(uid))
	d.close(element)
}

// isNotXML reports whether XML lacks a character, however it is spelled.
func isNotXML(c rune) bool {
	isSpace := c == '\t' || c == '\n' || c == '\r'
	return (c < ' ' && !isSpace) || c == 0xfffe || c == 0xffff
}

// fitsXML reports whether escape keeps every byte of s.
func fitsXML(s string) bool { return utf8.ValidString(s) && !strings.ContainsFunc(s, isNotXML) }

func (d *document) escape(s string) {
	for _, c := range s {
		switch {
		case c == '&':
			d.raw("&amp;")
		case c == '<':
			d.raw("&lt;")
		case c == '>':
			d.raw("&gt;")
		case c == '\t' || c == '\n' || c == '\r':
			d.raw("&#", strconv.Itoa(int(c)), ";")
		case isNotXML(c):
			d.b = utf8.AppendRune(d.b, utf8.RuneError)
		default:
			d.b = utf8.AppendRune(d.b, c)
		}
	}
}

// reply answers with d, and takes it over.
func (r *request) reply(d *document) error { return r.send(http.StatusOK, d) }

func (r *request) send(status int, d *document) error {
	defer d.free()
	d.close(d.root)
	r.set("Content-Type", "application/xml")
	r.set("Content-Length", strconv.Itoa(len(d.b)))
	r.respond(status)
	_, err := r.Write(d.b)
	return err
}
