package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"shoal/internal/find"
	"shoal/internal/frontend"
	"shoal/internal/fs"
)

// kindLetters are those of find(1), by fs.Kind.
const kindLetters = " fdbclsp"

// searchHeadroom spares collections, since nearly all that a search reads is garbage at once.
const searchHeadroom = 192 << 20

type findFlags struct {
	target
	name, kind, larger string
	older              periodFlag
	uid                uint32
	asJSON, print0     bool
}

func newFindCommand() *cobra.Command {
	var o findFlags
	cmd := &cobra.Command{
		Use:   "find PATH [--name GLOB] [--older DURATION] [--larger SIZE] [--uid N] [--type LETTER]",
		Short: "List the paths below one that meet some conditions",
		Long: `List the paths at or below one that meet all the conditions, in no order.

It gives the answers of GNU find on a mount, but reads the metadata in bulk. PATH may be
in a snapshot, which gives the answer of one instant.`,
		Example: "  shoal find /vision --older 90d --larger 1GiB",
		Args:    wantArgs(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			q, err := o.query(cmd.Flags())
			if err != nil {
				return err
			}
			prepareHeap(searchHeadroom, searchHeadroom)
			return o.withPath(cmd, observer, args[0], func(ctx context.Context, s *frontend.Stack, path string) error {
				if cmd.Flags().Changed("older") {
					q.ModifiedBefore = s.Session.Now().Add(-time.Duration(o.older))
				}
				top, err := findFiles(ctx, s.FS, path)
				if err == nil {
					err = o.print(func(visit func(*find.File) error) error { return find.Search(ctx, s.FS, path, top, q, visit) })
				}
				if err != nil {
					return explainPath(path, err)
				}
				return nil
			})
		},
	}
	o.register(cmd)
	f := cmd.Flags()
	f.StringVar(&o.name, "name", "", "its last name matches this `glob`, such as '*.pt'")
	f.Var(&o.older, "older", "it was last modified longer ago than this, such as 90d or 12h")
	f.StringVar(&o.larger, "larger", "", "it is longer than this `size`, such as 1GiB")
	f.Uint32Var(&o.uid, "uid", 0, "this user owns it")
	f.StringVar(&o.kind, "type", "", "it is of the type with this `letter`: f, d, l, p, s, b or c")
	f.BoolVar(&o.print0, "print0", false, "end each path with a zero byte, as for xargs -0")
	f.BoolVar(&o.asJSON, "json", false, "print JSON, with each one's type, size, owner and mtime")
	cmd.MarkFlagsMutuallyExclusive("json", "print0")
	return cmd
}

func (o *findFlags) query(f *pflag.FlagSet) (q find.Query, err error) {
	q.WantsAttrs = o.asJSON
	if f.Changed("uid") {
		q.UID = &o.uid
	}
	if f.Changed("larger") {
		size, err := humanize.ParseBytes(o.larger)
		if err != nil || size > math.MaxInt64 {
			return q, errors.New("--larger wants a size such as 0, 512KiB or 4GB")
		}
		q.LargerThan = new(int64(size))
	}
	if f.Changed("type") {
		kind := strings.Index(kindLetters, o.kind)
		if len(o.kind) != 1 || kind < 1 {
			return q, errors.New("--type wants one of f, d, l, p, s, b and c")
		}
		q.Kind = fs.Kind(kind)
	}
	if f.Changed("name") {
		q.Name, err = find.NewGlob(o.name)
	}
	return q, err
}

type foundFile struct {
	Path  string    `json:"path"`
	Type  string    `json:"type"`
	Bytes int64     `json:"bytes"`
	UID   uint32    `json:"uid"`
	GID   uint32    `json:"gid"`
	Mtime time.Time `json:"mtime"`
}

// print holds nothing in memory. If the search fails, its JSON is left unfinished.
func (o *findFlags) print(search func(visit func(*find.File) error) error) (err error) {
	out, isForPeople := bufio.NewWriterSize(os.Stdout, 64<<10), isTerminal(os.Stdout)
	defer func() { err = errors.Join(err, out.Flush()) }()
	if o.asJSON {
		out.WriteString("[")
	}
	separator := "\n"
	err = search(func(f *find.File) (err error) {
		switch path := f.Path(); {
		case o.asJSON:
			encoded, _ := json.Marshal(foundFile{path, kindLetters[f.Kind:][:1], f.Size, f.UID, f.GID, f.Mtime.Std().UTC()}) // Any mtime has a form.
			_, err = fmt.Fprintf(out, "%s%s", separator, encoded)
			separator = ",\n"
		case o.print0:
			_, err = out.WriteString(path + "\x00")
		case isForPeople || strings.Contains(path, "\n"):
			_, err = out.WriteString(printablePath(path) + "\n")
		default:
			_, err = out.WriteString(path + "\n")
		}
		return err
	})
	if o.asJSON && err == nil {
		out.WriteString("\n]\n")
	}
	return err
}
