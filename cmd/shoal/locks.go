package main

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"shoal/internal/frontend"
	"shoal/internal/fs"
	"shoal/internal/lock"
)

func newLocksCommand() *cobra.Command {
	var t target
	cmd := group("locks", "List and break clients' locks on files", newLocksListCommand(&t), newLocksBreakCommand(&t))
	t.register(cmd)
	return cmd
}

func newLocksListCommand(t *target) *cobra.Command {
	var o lockFlags
	cmd := &cobra.Command{
		Use:   "list [PATH]",
		Short: "List the locks on one file, or on all",
		Long: `Lists the locks on one file, or on all. A file is shown by the number that
'ls -i' prints on any mount, and 'find -inum' finds it.`,
		Args: wantArgs(0, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return t.withStack(cmd, reader, func(ctx context.Context, s *frontend.Stack) error {
				locks, err := o.find(ctx, s, args)
				if err != nil {
					return err
				}
				return o.print(locks)
			})
		},
	}
	o.register(cmd)
	return cmd
}

func newLocksBreakCommand(t *target) *cobra.Command {
	var o lockFlags
	cmd := &cobra.Command{
		Use:   "break [PATH]",
		Short: "Take locks away from their clients",
		Long: `Takes away the locks that 'shoal locks list' shows for the same arguments, and
prints them.

A native mount then loses all its locks, on every file, and its writes under
them fail. An NFS client is not told and can go on writing, so first make sure
that it is down, or that the process has ended.`,
		Example: "  shoal locks break /cache/model.lock\n  shoal locks break --host gpu-0417",
		Args:    wantArgs(0, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 && o.inode == 0 && o.host == "" && o.client == "" {
				return errors.New("say which locks to break, with a PATH, --inode, --host or --client")
			}
			return t.withStack(cmd, member, func(ctx context.Context, s *frontend.Stack) error { return o.breakLocks(ctx, s, args) })
		},
	}
	o.register(cmd)
	return cmd
}

// lockFlags choose some locks, and say how to print them.
type lockFlags struct {
	inode        uint64
	host, client string
	asJSON       bool
}

func (o *lockFlags) register(cmd *cobra.Command) {
	f := cmd.Flags()
	f.Uint64Var(&o.inode, "inode", 0, "only the locks on the file with this `number`")
	f.StringVar(&o.host, "host", "", "only the locks of the machine with this `name` or address")
	f.StringVar(&o.client, "client", "", "only the locks of the client with this `id`")
	f.BoolVar(&o.asJSON, "json", false, "print JSON")
}

func (o *lockFlags) find(ctx context.Context, s *frontend.Stack, args []string) (found []lock.Lock, err error) {
	ino := fs.Ino(o.inode)
	if len(args) > 0 {
		if o.inode != 0 {
			return nil, errors.New("name the file by a PATH or by --inode, not by both")
		}
		if ino, err = inodeAt(ctx, s.FS, args[0]); err != nil {
			return nil, fmt.Errorf("%s: %w", args[0], err)
		}
	}
	err = s.Locks.List(ctx, lock.File(ino), func(l lock.Lock) bool {
		isOfHost := o.host == "" || o.host == l.Host || o.host == l.Address
		isOfClient := o.client == "" || o.client == l.Owner.Client.String()
		if isOfHost && isOfClient {
			found = append(found, l)
		}
		return true
	})
	return found, err
}

// inodeAt follows no symbolic link.
func inodeAt(ctx context.Context, files *fs.FS, name string) (fs.Ino, error) {
	if !path.IsAbs(name) {
		return 0, errors.New("the path must start with /, at the top of the cluster's namespace")
	}
	ino := fs.Root
	for component := range strings.FieldsFuncSeq(name, func(c rune) bool { return c == '/' }) {
		found, _, err := files.Lookup(ctx, fs.Caller{}, ino, component)
		if err != nil {
			return 0, err
		}
		ino = found.Ino
	}
	return ino, nil
}

func (o *lockFlags) breakLocks(ctx context.Context, s *frontend.Stack, args []string) error {
	locks, err := o.find(ctx, s, args)
	if err != nil {
		return err
	}
	if len(locks) == 0 {
		return errors.New("there is no such lock")
	}
	for i, l := range locks {
		// They come in order, and one call breaks all that a client holds of a file.
		if i > 0 && l.File == locks[i-1].File && l.Owner.Client == locks[i-1].Owner.Client {
			continue
		}
		if err := s.Locks.Break(ctx, l.Owner.Client, l.File); err != nil {
			return fmt.Errorf("break the locks of client %v on inode %d: %w", l.Owner.Client, l.File, err)
		}
	}
	return o.print(locks)
}

type lockRow struct {
	Inode   uint64    `json:"inode"`
	Mode    string    `json:"mode"`
	Start   uint64    `json:"start"`
	Length  uint64    `json:"length"` // 0 means to the end, as in fcntl
	Host    string    `json:"host"`
	Address string    `json:"address"`
	Via     string    `json:"via"`
	Client  string    `json:"client"`
	PID     uint32    `json:"pid,omitempty"` // NLM's numbers are not those of processes
	Since   time.Time `json:"since"`
}

func (o *lockFlags) print(locks []lock.Lock) error {
	rows := make([]lockRow, len(locks))
	for i, l := range locks {
		rows[i] = lockRow{
			Inode: uint64(l.File), Mode: l.Mode.String(), Start: l.Start,
			Host: l.Host, Address: l.Address, Via: "nlm", Client: l.Owner.Client.String(), Since: l.Since,
		}
		if l.End != lock.ToEnd {
			rows[i].Length = l.End - l.Start
		}
		if l.Owner.Client.IsLease() {
			rows[i].Via, rows[i].PID = "mount", l.PID
		}
	}
	return printList(rows, o.asJSON, "INODE\tMODE\tBYTES\tHOST\tADDRESS\tVIA\tCLIENT\tPID\tSINCE", func(r lockRow) string {
		bytes, pid := fmt.Sprintf("%d-end", r.Start), "-"
		if r.Length != 0 {
			bytes = fmt.Sprintf("%d-%d", r.Start, r.Start+r.Length-1)
		}
		if r.PID != 0 {
			pid = fmt.Sprint(r.PID)
		}
		// A client chooses its name, so that must not reach a terminal as it is.
		host := strings.Trim(strconv.Quote(r.Host), `"`)
		return fmt.Sprintf("%d\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s",
			r.Inode, r.Mode, bytes, host, r.Address, r.Via, r.Client, pid, r.Since.Local().Format(time.DateTime))
	})
}
