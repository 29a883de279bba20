package stale

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"shoal/internal/nfsclient"
)

// fileUnits is the size of every file that a scene or a PUT makes.
const fileUnits = 4

// requests lists every kind of request that changes something. Each is tried as
// the held request and as the newer change.
var requests = []kind{
	write(1, 2).named("WRITE inside"),
	write(3, 5).named("WRITE over the end"),
	write(4, 5).named("WRITE at the end"),
	write(6, 7).named("WRITE past the end"),
	writeAndCommit(4, 7).named("WRITE unstable, and COMMIT"),

	resize(0).named("SETATTR to no size"),
	resize(2).named("SETATTR to a smaller size"),
	resize(8).named("SETATTR to a larger size"),
	chmod(target).named("SETATTR of mode"),
	chmodIfUnchanged.named("SETATTR with a guard"),
	chown.named("SETATTR of owner"),
	setTimes(target).named("SETATTR of times"),
	touch.named("SETATTR of times to now"),
	chmod(directory).named("SETATTR of the directory's mode"),
	setTimes(directory).named("SETATTR of the directory's times"),
	chmod(bucket).named("SETATTR of the bucket's mode"),
	changeXattr(target, nfsclient.CreateXattr).named("CHANGEXATTR that creates"),
	changeXattr(directory, nfsclient.SetXattr).named("CHANGEXATTR of the directory"),
	extend.named("EXTEND"),

	create(nil).named("CREATE unchecked"),
	create(new(uint64(0))).named("CREATE that truncates"),
	createGuarded(target).named("CREATE guarded"),
	createExclusive.named("CREATE exclusive"),
	createGuarded(sibling).named("CREATE of a sibling"),
	createGuarded(directory).named("CREATE at the directory's name"),
	mkdir(target).named("MKDIR"),
	mkdir(directory).named("MKDIR of the directory"),
	symlink.named("SYMLINK"),
	mknod.named("MKNOD"),
	link(spareFile, target).named("LINK into place"),
	link(target, sibling).named("LINK to a sibling"),

	remove(target).named("REMOVE"),
	rmdir(target).named("RMDIR"),
	rmdir(directory).named("RMDIR of the directory"),
	rmdir(bucket).named("RMDIR of the bucket"),
	rename(target, spares+"/moved").named("RENAME away"),
	rename(target, sibling).named("RENAME to a sibling"),
	rename(spareFile, target).named("RENAME into place"),
	renameBy(nfsclient.Client.RenameNoReplace, spareFile, target).named("RENAME that replaces nothing"),
	rename(directory, bucket+"/moved").named("RENAME of the directory away"),
	rename(spareDirectory, directory).named("RENAME of a directory into place"),
	rename(bucket, "moved").named("RENAME of the bucket away"),

	put(target).named("PUT").withHalfway(impliedDirectory...),
	put(target, "If-None-Match: *").named("PUT if absent").withHalfway(impliedDirectory...),
	ifMatch(func(condition string) kind { return put(target, condition) }).named("PUT if it matches"),
	put(sibling).named("PUT of a sibling").withHalfway(impliedDirectory...),
	put(directory).named("PUT at the directory's name").withHalfway(rmdir(directory)),
	putMarker.named("PUT of the directory's key").withHalfway(impliedDirectory...),
	copyObject(spareFile, target).named("CopyObject into place").withHalfway(impliedDirectory...),
	copyObject(target, sibling).named("CopyObject to a sibling"),
	copyObject(target, target, "X-Amz-Metadata-Directive: REPLACE").named("CopyObject onto itself"),

	tag(target).named("PutObjectTagging"),
	bodiless("DELETE", target+"?tagging").named("DeleteObjectTagging"),

	deleteObject(target).named("DELETE").withHalfway(remove(target)),
	ifMatch(func(condition string) kind { return deleteObject(target, condition) }).named("DELETE if it matches").withHalfway(remove(target)),
	deleteObject(directory + "/").named("DELETE of the directory's key").withHalfway(unmarkedDirectory...),
	deleteObjects.named("DeleteObjects").withHalfway(remove(target)),

	startUpload.named("CreateMultipartUpload"),
	uploadPart(1).named("UploadPart again"),
	uploadPart(2).named("UploadPart"),
	copyPart(spareFile).named("UploadPartCopy"),
	copyPart(target).named("UploadPartCopy of the target"),
	completeUpload.named("CompleteMultipartUpload").withHalfway(impliedDirectory...),
	abortUpload.named("AbortMultipartUpload"),

	createBucket.named("CreateBucket"),
	setLifecycle.named("PutBucketLifecycleConfiguration"),
	bodiless("DELETE", bucket+"?lifecycle").named("DeleteBucketLifecycle"),
	tag(bucket).named("PutBucketTagging"),
	bodiless("DELETE", bucket+"?tagging").named("DeleteBucketTagging"),
	deleteBucket.named("DeleteBucket").withHalfway(rmdir(target)).withHalfway(rmdir(target), rmdir(directory)),
}

// sequences lists newer changes that take several requests. Many end where they
// began, so that only the history of a name shows that anything has happened.
var sequences = []change{
	{"rewrite in place", []kind{resize(0), write(0, fileUnits)}},
	{"write and set times", []kind{write(3, 5), setTimes(target), setUID}},
	{"set and remove an attribute", []kind{changeXattr(target, nfsclient.SetXattr), changeXattr(target, nfsclient.RemoveXattr)}},
	{"remove and create", []kind{remove(target), createGuarded(target)}},
	{"create and remove", []kind{createGuarded(target), remove(target)}},
	{"PUT and DELETE", []kind{put(target), deleteObject(target)}},
	{"rename away and back", []kind{rename(target, sibling), rename(sibling, target)}},
	{"make and remove the directory", []kind{mkdir(directory), rmdir(directory)}},
	{"replace the directory with an empty one", []kind{rename(directory, bucket+"/moved"), mkdir(directory)}},
	{"replace the directory with a full one", []kind{rename(directory, bucket+"/moved"), rename(spareDirectory, directory)}},
	{"replace the bucket with an empty one", []kind{deleteBucket, createBucket}},
	{"replace the bucket with a full one", []kind{rename(bucket, "moved"), rename(spares, bucket)}},
}

// These are what S3 requests have done when they are half-way. Making the directory
// that a key implies, and removing it with its last key, are steps of their own.
var (
	impliedDirectory  = []kind{put(sibling), remove(sibling)}
	unmarkedDirectory = []kind{createGuarded(sibling), deleteObject(directory + "/"), remove(sibling)}
)

// A change is requests that a client sends one after another.
type change struct {
	name  string
	steps []kind
}

// A kind is a request, whoever sends it and whatever the scene.
type kind struct {
	name string
	// prepare looks up the handles that the request needs.
	prepare func(*client) request
	// isCall is set for NFS calls, which have an xid by which a second copy is known.
	isCall bool
	// Each of halfways does as much as the request has done between two of its own steps.
	halfways [][]kind
	// copiesTo is the key that a CopyObject writes.
	copiesTo string
	// keys are those that an S3 put, copy or delete changes.
	keys []string
	// deletes is set if it removes them.
	deletes bool
	// completes is set for CompleteMultipartUpload.
	completes bool
}

func (k kind) named(name string) kind {
	k.name = name
	return k
}

func (k kind) about(keys ...string) kind {
	k.keys = keys
	return k
}

func (k kind) withHalfway(steps ...kind) kind {
	k.halfways = append(k.halfways, steps)
	return k
}

// A request can be sent any number of times, to any front-end.
type request func(route) error

// A client is a user, and the front-end through which it looks things up.
type client struct {
	*world
	*user
	via route
	// missing is the refusal of a lookup for the request that is being prepared.
	missing error
	// handles are all that it has looked up.
	handles []nfsclient.Handle
}

func (w *world) newClient(u *user, f *frontend) *client {
	return &client{world: w, user: u, via: route{frontend: f}}
}

// prepare fails if the request needs a file that does not exist.
func (c *client) prepare(k kind) (request, error) {
	c.missing = nil
	r := k.prepare(c)
	return r, c.missing
}

func (c *client) do(k kind) error {
	r, err := c.prepare(k)
	if err != nil {
		return err
	}
	return r(c.via)
}

func (c *client) lookup(p string) nfsclient.Object {
	found := nfsclient.Object{Handle: c.root}
	for name := range strings.SplitSeq(p, "/") {
		if name != "." && c.missing == nil {
			found, c.missing = nfsclient.Client{Transport: c.via}.Lookup(c.Context(), found.Handle, name)
		}
	}
	c.handles = append(c.handles, found.Handle)
	return found
}

// hasLostAFile reports whether any of the client's handles has gone stale.
func (c *client) hasLostAFile() bool {
	return slices.ContainsFunc(c.handles, func(h nfsclient.Handle) bool {
		_, err := nfsclient.Client{Transport: c.via}.GetAttr(c.Context(), h)
		return errors.Is(err, nfsclient.ErrStale)
	})
}

func (c *client) place(p string) (dir nfsclient.Handle, name string) {
	return c.lookup(path.Dir(p)).Handle, path.Base(p)
}

func (c *client) bytes(units int) []byte { return bytes.Repeat([]byte{c.name[0]}, units*c.unit) }

// A call is an NFS request, less its credential and its xid.
type call func(nfsclient.Client) error

func nfsKind(prepare func(*client) call) kind {
	return kind{isCall: true, prepare: func(c *client) request {
		send := prepare(c)
		xid := c.xids.Add(1)
		return func(via route) error {
			return send(nfsclient.Client{Transport: via, Cred: nfsclient.Cred{UID: uid, GID: c.gid}, XID: xid})
		}
	}}
}

func errorOf[T any](_ T, err error) error { return err }

// write writes the target's units from one up to another.
func write(from, to int) kind {
	return nfsKind(func(c *client) call {
		file := c.lookup(target).Handle
		return func(n nfsclient.Client) error {
			return errorOf(n.Write(c.Context(), file, uint64(from*c.unit), c.bytes(to-from), nfsclient.FileSync))
		}
	})
}

// writeAndCommit is write for a client that lets it be unstable, and sends
// it again if the COMMIT shows that it was lost.
func writeAndCommit(from, to int) kind {
	return nfsKind(func(c *client) call {
		file := c.lookup(target).Handle
		offset, data := uint64(from*c.unit), c.bytes(to-from)
		return func(n nfsclient.Client) error {
			n.Cred.Resends = true
			wrote, err := n.Write(c.Context(), file, offset, data, nfsclient.Unstable)
			if err != nil || wrote.Committed != nfsclient.Unstable {
				return err
			}
			verifier, err := n.Commit(c.Context(), file, 0, 0)
			if err != nil || verifier == wrote.Verifier {
				return err
			}
			if c.user == heldUser {
				return nfsclient.ErrJukebox // Its client has gone, and sends nothing again.
			}
			return errorOf(n.Write(c.Context(), file, offset, data, nfsclient.FileSync))
		}
	})
}

func setAttr(p string, attr func(*client) nfsclient.SetAttr) kind {
	return nfsKind(func(c *client) call {
		file := c.lookup(p).Handle
		return func(n nfsclient.Client) error { return errorOf(n.SetAttr(c.Context(), file, attr(c), nil)) }
	})
}

func resize(units int) kind {
	return setAttr(target, func(c *client) nfsclient.SetAttr { return nfsclient.SetAttr{Size: new(uint64(units * c.unit))} })
}

func chmod(p string) kind {
	return setAttr(p, func(c *client) nfsclient.SetAttr { return nfsclient.SetAttr{Mode: &c.mode} })
}

func setTimes(p string) kind {
	return setAttr(p, func(c *client) nfsclient.SetAttr {
		return nfsclient.SetAttr{Atime: &nfsclient.Time{Sec: c.mtime}, Mtime: &nfsclient.Time{Sec: c.mtime}}
	})
}

var (
	setUID = setAttr(target, func(c *client) nfsclient.SetAttr { return nfsclient.SetAttr{Mode: new(0o4000 | c.mode)} })
	touch  = setAttr(target, func(*client) nfsclient.SetAttr { return nfsclient.SetAttr{AtimeNow: true, MtimeNow: true} })

	chown = nfsKind(func(c *client) call {
		file := c.lookup(target).Handle
		return func(n nfsclient.Client) error {
			root := n.As(nfsclient.Cred{})
			return errorOf(root.SetAttr(c.Context(), file, nfsclient.SetAttr{UID: new(uint32(uid)), GID: &c.gid}, nil))
		}
	})
	chmodIfUnchanged = nfsKind(func(c *client) call {
		file := c.lookup(target)
		return func(n nfsclient.Client) error {
			return errorOf(n.SetAttr(c.Context(), file.Handle, nfsclient.SetAttr{Mode: &c.mode}, &file.Attr.Ctime))
		}
	})
)

const xattrName = "user.by"

func changeXattr(p string, action nfsclient.XattrAction) kind {
	return nfsKind(func(c *client) call {
		file := c.lookup(p).Handle
		return func(n nfsclient.Client) error {
			return errorOf(n.ChangeXattr(c.Context(), file, action, xattrName, c.bytes(2)))
		}
	})
}

var extend = nfsKind(func(c *client) call {
	file := c.lookup(target).Handle
	return func(n nfsclient.Client) error { return errorOf(n.Extend(c.Context(), file, uint64(6*c.unit))) }
})

// atName makes a call whose arguments start with a directory and a name.
func atName(p string, send func(c *client, n nfsclient.Client, dir nfsclient.Handle, name string) error) kind {
	return nfsKind(func(c *client) call {
		dir, name := c.place(p)
		return func(n nfsclient.Client) error { return send(c, n, dir, name) }
	})
}

func create(size *uint64) kind {
	return atName(target, func(c *client, n nfsclient.Client, dir nfsclient.Handle, name string) error {
		return errorOf(n.Create(c.Context(), dir, name, nfsclient.SetAttr{Mode: &c.mode, Size: size}))
	})
}

func createGuarded(p string) kind {
	return atName(p, func(c *client, n nfsclient.Client, dir nfsclient.Handle, name string) error {
		return errorOf(n.CreateGuarded(c.Context(), dir, name, nfsclient.SetAttr{Mode: &c.mode}))
	})
}

func mkdir(p string) kind {
	return atName(p, func(c *client, n nfsclient.Client, dir nfsclient.Handle, name string) error {
		return errorOf(n.Mkdir(c.Context(), dir, name, nfsclient.SetAttr{Mode: &c.mode}))
	})
}

var (
	createExclusive = atName(target, func(c *client, n nfsclient.Client, dir nfsclient.Handle, name string) error {
		return errorOf(n.CreateExclusive(c.Context(), dir, name, nfsclient.Verifier(c.gid)))
	})
	symlink = atName(target, func(c *client, n nfsclient.Client, dir nfsclient.Handle, name string) error {
		return errorOf(n.Symlink(c.Context(), dir, name, c.name, nfsclient.SetAttr{}))
	})
	mknod = atName(target, func(c *client, n nfsclient.Client, dir nfsclient.Handle, name string) error {
		return errorOf(n.Mknod(c.Context(), dir, name, nfsclient.FIFO, nfsclient.SetAttr{Mode: &c.mode}, 0, 0))
	})
)

func remove(p string) kind {
	return atName(p, func(c *client, n nfsclient.Client, dir nfsclient.Handle, name string) error {
		return errorOf(n.Remove(c.Context(), dir, name))
	})
}

func rmdir(p string) kind {
	return atName(p, func(c *client, n nfsclient.Client, dir nfsclient.Handle, name string) error {
		return errorOf(n.Rmdir(c.Context(), dir, name))
	})
}

func link(from, to string) kind {
	return nfsKind(func(c *client) call {
		file := c.lookup(from).Handle
		dir, name := c.place(to)
		return func(n nfsclient.Client) error { return errorOf(n.Link(c.Context(), file, dir, name)) }
	})
}

func rename(from, to string) kind { return renameBy(nfsclient.Client.Rename, from, to) }

type renamer = func(nfsclient.Client, context.Context, nfsclient.Handle, string, nfsclient.Handle, string) (_, _ nfsclient.Change, _ error)

func renameBy(procedure renamer, from, to string) kind {
	return nfsKind(func(c *client) call {
		fromDir, fromName := c.place(from)
		toDir, toName := c.place(to)
		return func(n nfsclient.Client) error {
			_, _, err := procedure(n, c.Context(), fromDir, fromName, toDir, toName)
			return err
		}
	})
}

// s3Request sends the user's name as metadata, which most operations ignore.
func (c *client) s3Request(method, url string, body []byte, headers ...string) request {
	headers = append([]string{"X-Amz-Meta-By: " + c.name}, headers...)
	return func(via route) error { return errorOf(via.http(c.user, method, url, body, headers...)) }
}

func bodiless(method, url string, headers ...string) kind {
	return kind{prepare: func(c *client) request { return c.s3Request(method, url, nil, headers...) }}
}

func put(key string, headers ...string) kind {
	return kind{keys: []string{key}, prepare: func(c *client) request { return c.s3Request("PUT", key, c.bytes(fileUnits), headers...) }}
}

func copyObject(from, to string, headers ...string) kind {
	k := bodiless("PUT", to, append(headers, "X-Amz-Copy-Source: /"+from)...)
	k.copiesTo = to
	return k.about(to)
}

func deleteObject(key string, headers ...string) kind {
	k := bodiless("DELETE", key, headers...).about(key)
	k.deletes = true
	return k
}

// ifMatch makes a request depend on the ETag that the target has when it is prepared.
func ifMatch(conditional func(header string) kind) kind {
	k := conditional("")
	k.prepare = func(c *client) request {
		head, err := c.via.http(c.user, "HEAD", target, nil)
		c.missing = cmp.Or(c.missing, err)
		return conditional("If-Match: " + head.ETag).prepare(c)
	}
	return k
}

func tag(bucketOrKey string) kind {
	return kind{prepare: func(c *client) request {
		const document = "<Tagging><TagSet><Tag><Key>by</Key><Value>%s</Value></Tag></TagSet></Tagging>"
		return c.s3Request("PUT", bucketOrKey+"?tagging", fmt.Appendf(nil, document, c.name))
	}}
}

func uploadPart(number int) kind {
	return kind{prepare: func(c *client) request { return c.s3Request("PUT", c.partURL(number), c.bytes(2)) }}
}

var (
	createBucket = bodiless("PUT", bucket)
	deleteBucket = bodiless("DELETE", bucket)
	putMarker    = bodiless("PUT", directory+"/").about(directory + "/")
	startUpload  = bodiless("POST", target+"?uploads")

	setLifecycle = kind{prepare: func(c *client) request {
		const document = "<LifecycleConfiguration><Rule><Prefix>%s</Prefix><Status>Enabled</Status>" +
			"<Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>"
		return c.s3Request("PUT", bucket+"?lifecycle", fmt.Appendf(nil, document, c.name))
	}}
	deleteObjects = kind{keys: []string{target, sibling}, deletes: true, prepare: func(c *client) request {
		return c.s3Request("POST", bucket+"?delete", deletionOf("d/f", "d/sibling"))
	}}
	completeUpload = kind{completes: true, prepare: func(c *client) request {
		return c.s3Request("POST", target+"?uploadId="+c.upload, completionOf(c.partETag))
	}}
	abortUpload = kind{prepare: func(c *client) request {
		return c.s3Request("DELETE", target+"?uploadId="+c.upload, nil)
	}}
)

func copyPart(from string) kind {
	return kind{prepare: func(c *client) request {
		return c.s3Request("PUT", c.partURL(1), nil, "X-Amz-Copy-Source: /"+from, copyRangeOf(c.user))
	}}
}

// copyRangeOf makes the parts that different users copy differ in length.
func copyRangeOf(u *user) string { return fmt.Sprint("X-Amz-Copy-Source-Range: bytes=0-", u.gid) }

func deletionOf(keys ...string) []byte {
	document := []byte("<Delete>")
	for _, key := range keys {
		document = fmt.Appendf(document, "<Object><Key>%s</Key></Object>", key)
	}
	return append(document, "</Delete>"...)
}

func completionOf(etags ...string) []byte {
	document := []byte("<CompleteMultipartUpload>")
	for i, etag := range etags {
		document = fmt.Appendf(document, "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", i+1, etag)
	}
	return append(document, "</CompleteMultipartUpload>"...)
}
