package fsck

import (
	"cmp"
	"context"
	"fmt"

	"shoal/internal/fs"
	"shoal/internal/stripe"
)

// A sharedFault is a clone that may read bytes which have a fault. Those belong to its source.
type sharedFault struct {
	clone, source fs.Ino
	fault         stripe.Fault
	pieces        []stripe.Piece
}

// findSharedFaults keeps an operator from taking the clones of a damaged file for sound copies.
func (c *Checker) findSharedFaults(ctx context.Context, problems []stripe.Problem) (shared []sharedFault, _ error) {
	type faultOf struct {
		source fs.Ino
		fault  stripe.Fault
	}
	var sources []faultOf
	pieces := map[faultOf][]stripe.Piece{}
	for _, p := range problems {
		source := faultOf{fs.Ino(p.Piece.File), p.Fault}
		if source.source != 0 && pieces[source] == nil {
			sources = append(sources, source)
		}
		pieces[source] = append(pieces[source], p.Piece)
	}
	for _, s := range sources {
		c.step()
		clones, err := c.FS.ClonesOf(ctx, s.source, pieces[s])
		if err != nil {
			return shared, err
		}
		for _, clone := range clones {
			shared = append(shared, sharedFault{clone, s.source, s.fault, pieces[s]})
		}
	}
	return shared, nil
}

// addDataProblems names a live path only if that has the fault now. An operator replaces what is named.
func (c *Checker) addDataProblems(ctx context.Context, census *fs.Census, problems []stripe.Problem, shared []sharedFault) error {
	if len(problems) == 0 {
		return nil
	}
	users, failure := c.FS.FindUsers(ctx)
	pathOfAClone := map[fs.Ino]string{} // by source
	coveredIn := map[fs.Ino]string{}    // by source, the path of a file that has overwritten the bytes, and still holds them
	add := func(p Problem, file fs.Ino, use fs.Use, err error) (path string) {
		failure = cmp.Or(failure, err)
		switch {
		case use.IsLive || err != nil:
			p.Path = census.Path(file)
		case len(use.Snapshots) > 0:
			p.Path = census.PathInSnapshot(file)
		case pathOfAClone[file] != "":
			p.Path = pathOfAClone[file]
		case coveredIn[file] != "":
			p.Detail += fmt.Sprintf("; %s no longer shows them, but holds them until it is replaced with a copy", coveredIn[file])
		default:
			p.Detail += "; no file or snapshot shows them any longer"
		}
		for _, s := range use.Snapshots {
			p.Detail += fmt.Sprintf("; in the snapshot %q of %s", s.Name, census.Path(s.Project))
		}
		c.add(p)
		return p.Path
	}
	for _, s := range shared {
		use, err := users.OfBase(s.clone)
		if use.IsLive && users.HasOverwritten(s.clone, s.pieces) {
			use.IsLive = false
			coveredIn[s.source] = census.Path(s.clone)
		}
		if use.IsLive || len(use.Snapshots) > 0 || err != nil {
			found := Problem{Severity: severityOf(s.fault), Fault: string(s.fault), Detail: "it is a clone, and may have such bytes from its source"}
			pathOfAClone[s.source] = cmp.Or(pathOfAClone[s.source], add(found, s.clone, use, err))
		}
	}
	for _, p := range problems {
		found := Problem{Severity: severityOf(p.Fault), Fault: string(p.Fault), Detail: p.Detail}
		if p.Piece.File == 0 {
			c.add(found)
			continue
		}
		c.step()
		use, err := users.OfPiece(p.Piece)
		file := fs.Ino(p.Piece.File)
		if use.IsLive && users.HasOverwritten(file, []stripe.Piece{p.Piece}) {
			use.IsLive = false
			coveredIn[file] = census.Path(file)
		}
		add(found, file, use, err)
	}
	return failure
}
