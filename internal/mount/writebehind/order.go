package writebehind

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"shoal/internal/mount/pool"
	"shoal/internal/nfsclient"
)

// A reader who follows a file must not find a hole where a block is on its way. So a block that
// continues another waits until that is durable. Two blocks of a whole MiB may go sooner:
//
//   - If the first lies within the file, no hole can come of it, and they go side by side.
//   - If a front-end has taken the first as unstable, the second may follow it there. That
//     front-end shows neither before the other, and drops the second if it has lost the first.
//   - While a front-end is taking the file's blocks so, the second may go early, as soon as the first is in the socket.
//     It then goes intoHole, which the front-end refuses unless it has taken the first. It is sent again in its turn if so.
//
// A block that begins beyond a gap likewise waits for those below it that extend the file, and whose writes have returned.
//
// If a block is refused, so are those that wait for it. Their writers would get its error anyway.

// maxSending bounds the blocks of a stream that have no answer. They cover a round trip of 1 ms at 4 GB/s.
const maxSending = 4

// enqueue has a block sent, or sent again, as soon as its turn has come.
func (f *File) enqueue(b *block, how nfsclient.Stability) {
	b.link = nil
	b.how = how
	b.isEarly = false
	b.isWaiting = true
	f.setCounted(f.isCounted || b.isWhole())
	f.sendWaiting()
	if b.isWaiting && !b.isWhole() {
		b.how = nfsclient.FileSync // Whatever continues it will wait for that.
	}
}

// sendWaiting sends the blocks whose turn has come.
func (f *File) sendWaiting() {
	for i, b := range f.blocks {
		if !b.isWaiting {
			continue
		}
		if b.kind == mappedPages {
			if b.mustFollow(f.blocks[:i]) {
				f.hurried = true
			} else {
				f.startSending(b, nil) // Pages lie within the file.
			}
			continue
		}
		earlier := cmp.Or(blockEndingAt(f.blocks[:i], b.offset), f.latecomerBelow(b, f.blocks[i+1:]))
		isStream := earlier != nil && earlier.isWhole() && b.isWhole()
		switch {
		case earlier == nil && slices.ContainsFunc(f.blocks[:i], b.waitsBeyond):
			f.hurried = true
		case earlier == nil || (isStream && earlier.end() <= f.knownSize):
			f.startSending(b, nil)
		case isStream && f.mayGoEarly(earlier, b):
			b.isEarly = true
			f.startSending(b, earlier.sentOn)
		case isStream && earlier.link == nil: // It has yet to be answered.
		case isStream && earlier.link.WritePace() != pool.Behind:
			f.startSending(b, earlier.link)
		default:
			f.hurried = true
		}
	}
}

func (f *File) mayGoEarly(earlier, b *block) bool {
	areUnstable := earlier.how == nfsclient.Unstable && b.how == nfsclient.Unstable
	if !f.isStreaming || f.sending >= maxSending || !areUnstable || earlier.sentOn == nil {
		return false
	}
	// Blocks that queue gain nothing by going early, and the file could not leave before they were answered.
	return earlier.sentOn.WritePace() == pool.Prompt
}

// noteInSocket is for a copy that no later one can overtake on its link.
func (f *File) noteInSocket(b *block, link *pool.Link) {
	f.mu.Lock()
	defer f.mu.Unlock()
	b.sentOn = link
	if f.isStreaming {
		f.sendWaiting()
	}
}

// liesBeyond reports whether a block would leave a hole in place of an earlier one that has been accepted.
func (b *block) liesBeyond(earlier *block) bool {
	return earlier.extends && b.mayMakeHole() && b.offset >= earlier.end()
}

func (b *block) waitsBeyond(earlier *block) bool { return !earlier.isFilling && b.liesBeyond(earlier) }

// latecomerBelow returns the one of the later blocks that b continues as a stream, or nil. Threads that share a file
// fill it only roughly in order. Without this, each block that came too soon would wait for a COMMIT of all below it.
func (f *File) latecomerBelow(b *block, later []*block) *block {
	isOfStream := func(b *block) bool { return b.kind == plain && !b.isAppend && b.isWhole() }
	if below := blockEndingAt(later, b.offset); below != nil && isOfStream(below) && isOfStream(b) {
		return below
	}
	return nil
}

// blockEndingAt passes over those that are being filled.
func blockEndingAt(blocks []*block, offset int64) *block {
	for _, b := range slices.Backward(blocks) {
		if b.end() == offset && !b.isFilling {
			return b
		}
	}
	return nil
}

// refuseFollowers keeps the blocks that wait for a refused one from landing beyond its hole.
func (f *File) refuseFollowers(refused *block, refusal error) {
	if !refused.mayMakeHole() {
		return
	}
	end := refused.end()
	for _, b := range f.blocks {
		// An orphan has been overtaken, which says nothing against the bytes of others.
		isBeyond := b.liesBeyond(refused) && refusal != ErrOvertaken
		if b.number > refused.number && (isBeyond || (b.offset == end && b.mayMakeHole())) {
			b.earlierRefusal = refusal
			end = b.end()
		}
	}
}

// mayMakeHole is false for pages, which lie within the file, and for appends, which go wherever it ends.
func (b *block) mayMakeHole() bool { return b.kind != mappedPages && !b.isAppend }

// startSending sends a block through the given link, or through any if that is nil.
func (f *File) startSending(b *block, only *pool.Link) {
	b.isWaiting = false
	f.sending++
	how, err := b.how, b.earlierRefusal
	go func() {
		var link *pool.Link
		var result nfsclient.WriteResult
		if err == nil {
			link, result, err = f.send(b, how, only)
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		f.sending--
		b.sentOn = nil
		f.isStreaming = err == nil && result.Committed == nfsclient.Unstable
		f.noteProgress()
		f.isLate = err == nil && link.WritePace() != pool.Prompt
		switch {
		case errors.Is(err, pool.ErrOverdue):
			// An unstable copy that lost its race with the first would be dropped, and all that had followed it too.
			f.enqueue(b, nfsclient.FileSync)
		case mustResend(err):
			f.enqueue(b, how)
		case err != nil || b.kind == mappedPages || result.Committed == nfsclient.FileSync:
			f.knownSize = int64(result.File.After.Size)
			b.change = result.File
			f.retire(b, err)
		default:
			b.link = link
			b.verifier = result.Verifier
			b.answeredAt = time.Now()
			f.unstable = append(f.unstable, b)
			f.sendWaiting()
		}
		f.sendPagesIfIdle()
		f.commitIfDue()
	}()
}
