package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"shoal/internal/access"
	"shoal/internal/frontend"
)

func newKeyCommand() *cobra.Command {
	var t target
	cmd := group("key", "Manage S3 access keys",
		newKeyCreateCommand(&t), newKeyListCommand(&t), newKeyGrantCommand(&t), newKeyExpireCommand(&t), newKeyRevokeCommand(&t))
	t.register(cmd)
	return cmd
}

func (t *target) withKeys(cmd *cobra.Command, use func(context.Context, *access.Keys) error) error {
	return t.withStack(cmd, member, func(ctx context.Context, s *frontend.Stack) error {
		return use(ctx, access.Open(s.DB, t.key))
	})
}

// withKey runs use on the key that has the given ID or, if none has, that name.
func (t *target) withKey(cmd *cobra.Command, nameOrID string, use func(ctx context.Context, keys *access.Keys, id string) error) error {
	return t.withKeys(cmd, func(ctx context.Context, keys *access.Keys) error {
		// An ID is tried without listing the keys, so that a damaged one can be revoked.
		if err := use(ctx, keys, nameOrID); !errors.Is(err, access.ErrNoKey) {
			return err
		}
		ids, err := keysNamed(ctx, keys, nameOrID)
		switch {
		case err != nil:
			return err
		case len(ids) == 0:
			return fmt.Errorf("%q: %w; 'shoal key list' shows them", nameOrID, access.ErrNoKey)
		case len(ids) > 1: // They were created at the same moment.
			return fmt.Errorf("several keys are named %q; give one of %s", nameOrID, strings.Join(ids, ", "))
		}
		return use(ctx, keys, ids[0])
	})
}

func keysNamed(ctx context.Context, keys *access.Keys, name string) (ids []string, _ error) {
	all, err := keys.List(ctx)
	for _, k := range all {
		if k.Name == name {
			ids = append(ids, k.ID)
		}
	}
	return ids, err
}

func checkNameIsFree(ctx context.Context, keys *access.Keys, k access.Key) error {
	ids, err := keysNamed(ctx, keys, k.Name)
	if err == nil && len(ids) > 0 {
		return fmt.Errorf("a key named %q already exists, as %s; choose another name, or revoke that one first", k.Name, ids[0])
	}
	return err
}

func newKeyCreateCommand(t *target) *cobra.Command {
	var k access.Key
	var grants []string
	var lifetime lifetimeFlag
	var secretFromStdin, asJSON bool
	cmd := &cobra.Command{
		Use:   "create NAME --uid UID --gid GID --grant BUCKET=RIGHTS...",
		Short: "Make a key, and print its secret this once",
		Long: `Makes a key. Its requests act as --uid and --gid, so the permissions of files
apply to them as they do over NFS, and grants narrow that further. But in a
bucket that was made over S3, a grant that names it is enough to write. None of
the three has a default.`,
		Example: "  shoal key create trainer --uid 1000 --gid 1000 --grant corpus=read --grant checkpoints=read-write",
		Args:    wantArgs(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			for _, flag := range []string{"uid", "gid", "grant"} {
				if !cmd.Flags().Changed(flag) {
					return fmt.Errorf("--%s is missing; say whom the key acts as and what it may do, such as --uid 1000 --gid 1000 --grant corpus=read", flag)
				}
			}
			k.Name, k.Grants = args[0], map[string]access.Rights{}
			k.Expires = lifetime.fromNow()
			for _, grant := range grants {
				bucket, rights, err := parseGrant(grant)
				if err != nil {
					return err
				}
				if _, isRepeated := k.Grants[bucket]; isRepeated {
					return fmt.Errorf("--grant names %s twice; give it once, such as %[1]s=read-write", bucket)
				}
				k.Grants[bucket] = rights
			}
			if secretFromStdin {
				secret, err := io.ReadAll(os.Stdin)
				if err != nil {
					return err
				}
				k.Secret = strings.TrimSpace(string(secret))
			}
			return t.withKeys(cmd, func(ctx context.Context, keys *access.Keys) error {
				if err := checkNameIsFree(ctx, keys, k); err != nil {
					return err
				}
				made, err := keys.Create(ctx, k)
				if err != nil {
					return err
				} else if asJSON {
					return printJSON(made)
				}
				fmt.Printf("AWS_ACCESS_KEY_ID=%s\nAWS_SECRET_ACCESS_KEY=%s\n", made.ID, shellQuote(made.Secret))
				return nil
			})
		},
	}
	f := cmd.Flags()
	f.Uint32Var(&k.UID, "uid", 0, "user that the key acts as")
	f.Uint32Var(&k.GID, "gid", 0, "group that the key acts as")
	f.StringArrayVar(&grants, "grant", nil, "`BUCKET=RIGHTS`: read, write or read-write; * is every bucket, and BUCKET/PREFIX/ a part of one")
	// --expires bounds the harm of a key that is lent or leaked; there is no gain to measure. It is off because a job
	// fails when its key runs out. Turn it on for guests and for short tasks. See journal/design/s3-users.md.
	f.Var(&lifetime, "expires", "let the key work only for this long, such as 30d or 12h")
	f.StringVar(&k.ID, "id", "", "use this access key id, not a random one")
	f.BoolVar(&secretFromStdin, "secret-stdin", false, "read the secret from standard input, to bring in an existing key")
	f.BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func parseGrant(grant string) (bucket string, rights access.Rights, err error) {
	last := strings.LastIndexByte(grant, '=') // A prefix may have others.
	if last < 0 {
		return "", 0, fmt.Errorf("%q is not a grant; write BUCKET=RIGHTS, such as corpus=read", grant)
	}
	err = rights.UnmarshalText([]byte(grant[last+1:]))
	return grant[:last], rights, err
}

func newKeyListCommand(t *target) *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List the keys, without their secrets",
		Args:  wantArgs(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			return t.withStack(cmd, reader, func(ctx context.Context, s *frontend.Stack) error {
				list, err := access.Open(s.DB, t.key).List(ctx)
				if err != nil {
					return err
				}
				return printList(list, asJSON, "ID\tNAME\tACTS AS\tCREATED\tGRANTS", func(k access.Key) string {
					var grants []string
					for _, bucket := range slices.Sorted(maps.Keys(k.Grants)) {
						grants = append(grants, bucket+"="+k.Grants[bucket].String())
					}
					if !k.Expires.IsZero() {
						grants = append(grants, "until "+k.Expires.Format(time.RFC3339))
					}
					return fmt.Sprintf("%s\t%s\t%d:%d\t%s\t%s", k.ID, k.Name, k.UID, k.GID, k.Created.Format(time.DateOnly), strings.Join(grants, " "))
				})
			})
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func newKeyGrantCommand(t *target) *cobra.Command {
	return &cobra.Command{
		Use:     "grant NAME|ID BUCKET=RIGHTS",
		Short:   "Set a key's rights in a bucket, or under BUCKET/PREFIX/: none, read, write or read-write",
		Example: "  shoal key grant anonymous corpus=read    # lets requests with no signature read what others may",
		Args:    wantArgs(2, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			bucket, rights, err := parseGrant(args[1])
			if err != nil {
				return err
			}
			return t.withKey(cmd, args[0], func(ctx context.Context, keys *access.Keys, id string) error {
				if err := keys.Grant(ctx, id, bucket, rights); err != nil {
					return err
				}
				key, err := keys.Lookup(ctx, id)
				if errors.Is(err, access.ErrNoKey) { // The anonymous key exists only while it has a grant.
					return nil
				}
				if err != nil {
					return err
				}
				return warnOfWiderRights(key, bucket, rights)
			})
		},
	}
}

// warnOfWiderRights fails if a key's other grants leave it more than the one that was just set.
func warnOfWiderRights(key *access.Key, scope string, rights access.Rights) error {
	if all := key.Grants[access.AllBuckets]; all|rights != rights {
		return fmt.Errorf("the grant has been set, but grants add up: by its grant on *, the key still has %v rights in %s", all|rights, scope)
	}
	var wider []string
	for _, other := range slices.Sorted(maps.Keys(key.Grants)) {
		a, b := strings.TrimSuffix(scope, "/")+"/", strings.TrimSuffix(other, "/")+"/"
		overlaps := scope == access.AllBuckets || strings.HasPrefix(a, b) || strings.HasPrefix(b, a)
		if overlaps && key.Grants[other]|rights != rights {
			wider = append(wider, fmt.Sprintf("%v rights in %s", key.Rights(access.SplitScope(other)), other))
		}
	}
	if len(wider) > 0 {
		return fmt.Errorf("the grant has been set, but grants add up: by its other grants, the key still has %s", strings.Join(wider, ", "))
	}
	return nil
}

func newKeyExpireCommand(t *target) *cobra.Command {
	return &cobra.Command{
		Use:     "expire NAME|ID DURATION",
		Short:   "Let a key work for this long from now, even if it has expired; none is for ever",
		Example: "  shoal key expire intern 30d",
		Args:    wantArgs(2, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			var lifetime lifetimeFlag
			if err := lifetime.Set(args[1]); err != nil {
				return fmt.Errorf("%q: %w", args[1], err)
			}
			return t.withKey(cmd, args[0], func(ctx context.Context, keys *access.Keys, id string) error {
				return keys.SetExpiry(ctx, id, lifetime.fromNow())
			})
		},
	}
}

// A lifetimeFlag is a periodFlag for which 0 does not mean none.
type lifetimeFlag struct{ periodFlag }

func (l *lifetimeFlag) Set(text string) error {
	err := l.periodFlag.Set(text)
	if err == nil && l.periodFlag == 0 && text != none {
		return errors.New("want more than 0; 'shoal key revoke' ends a key at once")
	}
	return err
}

// fromNow returns the zero time for none.
func (l *lifetimeFlag) fromNow() time.Time {
	if l.periodFlag == 0 {
		return time.Time{}
	}
	return time.Now().Add(time.Duration(l.periodFlag)).UTC().Truncate(time.Second)
}

func newKeyRevokeCommand(t *target) *cobra.Command {
	return &cobra.Command{
		Use:   "revoke NAME|ID",
		Short: "Delete a key; when this returns, no front-end accepts it",
		Args:  wantArgs(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return t.withKey(cmd, args[0], func(ctx context.Context, keys *access.Keys, id string) error { return keys.Revoke(ctx, id) })
		},
	}
}
