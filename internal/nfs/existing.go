package nfs

import (
	"time"

	"github.com/maypok86/otter/v2"

	"shoal/internal/fs"
)

// Before 6.10, Linux does not look a name up again for O_CREAT if it has once found it absent.
// It sends an UNCHECKED CREATE with no size, takes success to mean that the file is new, and
// skips O_TRUNC. If another client has made the file since, its tail would stay.
//
// So such a CREATE of a file that has bytes gets NFS3ERR_STALE, after which Linux tries once
// more. An older one then looks the name up, and truncates. A newer one has put the size in its
// CREATE if it wants one, and sends the same again, which must now succeed. Other clients may
// not try again, and are not refused.
//
// Linux checks no rights either after such a success, and a WRITE is let through for a file's owner
// whatever its mode. So its owner's CREATE of a write-protected file gets the same refusal, and the
// second try gets NFS3ERR_EXIST. A newer Linux then looks the name up, and checks for itself.
//
// Behind a balancer the second try may reach another front-end, so the refusal is stored too.
// A PROXY header shows that there is one, and so does the operator's flag. An older Linux's LOOKUP may
// reach another too, so the truncation that follows it also ends the warning.
//
// The refusal reaches the program if a stale directory has used that try up. So it is spared a
// connection that has brought a CREATE with a size, which only a newer Linux sends. Nothing less
// certain will do: a connection has one kernel, but an address or a host name may have several.

const (
	maxWarnedCreates = 64 << 10
	// warningMemory is how long Linux's second try may take to come.
	warningMemory = time.Minute
)

// A clientsName is a name as one client uses it.
type clientsName struct {
	client string
	dirEntry
}

// A warnedCreate is a refusal that this front-end has given.
type warnedCreate struct {
	at     time.Time
	opID   uint64      // of the refused call
	stored *fs.Warning // or nil
}

func newWarnedCreates() *otter.Cache[clientsName, warnedCreate] {
	return otter.Must(&otter.Options[clientsName, warnedCreate]{MaximumSize: maxWarnedCreates})
}

// newTruncatingConnections returns a set of connections, by number. To forget one is safe.
func newTruncatingConnections() *otter.Cache[uint64, struct{}] {
	return otter.Must(&otter.Options[uint64, struct{}]{MaximumSize: maxWarnedCreates})
}

// mightSkipTruncation notes what an UNCHECKED CREATE shows of its client, and reports whether that may be an older Linux.
func (r *request) mightSkipTruncation(spec *fs.Spec) bool {
	if !r.seemsToBeLinux() {
		return false
	}
	_, isNewer := r.truncatingConnections.GetIfPresent(r.Connection)
	if !isNewer && spec.Attrs.Size != nil {
		r.truncatingConnections.Set(r.Connection, struct{}{})
		return false
	}
	return !isNewer
}

func (r *request) seemsToBeLinux() bool { return seemsToBeLinux(&r.Credential) }

// warnOfExisting judges a CREATE that has found a file with bytes or a protected one, and has left it as it was.
func (r *request) warnOfExisting(dir fs.Ino, name string) error {
	if !r.seemsToBeLinux() {
		return nil
	}
	key := clientsName{string(r.warnedClient()), dirEntry{dir, name}}
	if r.storesWarnings() {
		stored, isDue, err := r.fs.Warn(r.ctx, r.caller, r.warnedClient(), dir, name)
		if err != nil || !isDue {
			return err
		}
		r.warnedCreates.Set(key, warnedCreate{time.Now(), r.caller.OpID, &stored})
		return fs.ErrStale
	}
	// A second try is a new call. If the refused one comes again, its client has not heard the refusal.
	warned, ok := r.warnedCreates.GetIfPresent(key)
	if ok && warned.opID != r.caller.OpID && time.Since(warned.at) < warningMemory {
		return nil
	}
	r.warnedCreates.Set(key, warnedCreate{at: time.Now(), opID: r.caller.OpID})
	return fs.ErrStale
}

// noteLookedUp is for a LOOKUP that has found the name, or found it absent. An older Linux has then
// used its warning, and a later CREATE must not pass for the second try.
func (r *request) noteLookedUp(dir fs.Ino, name string) {
	if !r.seemsToBeLinux() {
		return
	}
	key := clientsName{string(r.warnedClient()), dirEntry{dir, name}}
	warned, ok := r.warnedCreates.GetIfPresent(key)
	if !ok {
		return
	}
	r.warnedCreates.Invalidate(key)
	if warned.stored != nil {
		// This is only for a second mount on the same machine, so it must not fail the lookup.
		_ = r.fs.ForgetWarning(r.ctx, *warned.stored)
	}
}

// noteTruncating comes before a SETATTR of a file's size, with which an older Linux ends its second try.
func (r *request) noteTruncating(file fs.Ino) error {
	if !r.seemsToBeLinux() || !r.storesWarnings() {
		return nil
	}
	return r.fs.ForgetWarningOf(r.ctx, r.warnedClient(), file)
}

func (r *request) storesWarnings() bool { return r.isBehindBalancer || r.Relayed.From.IsValid() }

// warnedClient names the client's machine, in the same way on every front-end.
func (r *request) warnedClient() []byte {
	client := append(r.Peer.Addr().AsSlice(), r.Credential.Machine...)
	return append(client, r.Relayed.From.AsSlice()...)
}
