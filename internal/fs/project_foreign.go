package fs

import (
	"context"
	"fmt"

	"shoal/internal/codec"
	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// A file may have names in several trees that all become projects. It counts towards the first, and
// must pass to another when it leaves that. So an adoption that finds it taken notes the name beside
// its inode, and so does whatever gives it a new name in a project from then on.
//
// The notes are only hints, and outlast their names. When the file has left its project, each is
// adopted as any name would be, if it still leads to the file. The sweep does that if a front-end dies first.
//
//	| directory | name |

func (f *FS) foreignKey(file Ino, at schema.NameIn) []byte {
	return file.Numbered(schema.ForeignRecord, f.hashName(fmt.Sprint(at.Dir, "/", at.Name)))
}

// isForeignIn reports whether a name of n in a directory of the given project would need a note.
func (f *FS) isForeignIn(n *schema.Inode, id Ino) bool {
	isOfAnother := n.Project != 0 && n.Project != id
	return id != 0 && n.HasOtherNames() && (isOfAnother || n.Is(schema.HasForeignNames))
}

// noteForeignName leaves it to the caller to flag the inode, in the same transaction.
func (f *FS) noteForeignName(tx *txn.Tx, file Ino, at schema.NameIn) {
	value := codec.Writer(nil).Uint(uint64(at.Dir)).String(at.Name)
	tx.Rewrite(f.foreignKey(file, at), func([]byte) ([]byte, error) { return value, nil })
}

// moveForeignName is noteForeignName for a rename.
func (f *FS) moveForeignName(tx *txn.Tx, file Ino, from, to schema.NameIn) {
	tx.Rewrite(f.foreignKey(file, from), func([]byte) ([]byte, error) { return nil, nil })
	f.noteForeignName(tx, file, to)
}

// adoptStray gives such a file to the first project in which it still has a name.
func (f *FS) adoptStray(ctx context.Context, file Ino) error {
	ctx = txn.WithoutRequest(ctx)
	var names []schema.NameIn
	from, to := file.Span(schema.ForeignRecord)
	err := f.db.Scan(ctx, from, to, func(_, value []byte) bool {
		r := codec.NewReader(value)
		names = append(names, schema.ReadForeignName(&r))
		return true
	})
	for i := 0; i < len(names) && err == nil; i++ {
		err = ignoring(f.adoptEntry(ctx, names[i].Dir, DirEntry{Name: names[i].Name, Ino: file}), ErrStale)
	}
	return translate(err)
}
