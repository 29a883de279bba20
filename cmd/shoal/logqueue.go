package main

import (
	"bytes"
	"io"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	// logPatience is short enough that no peer takes the wait for a fault.
	logPatience    = 20 * time.Millisecond
	maxQueuedLines = 4096
)

// A logQueue keeps a log that nobody reads from hanging the node, whose code logs with locks held.
//
// Write normally returns once its line is out, so that a crash loses none. If the log
// stalls, lines queue without a wait until it has caught up, and those that do not fit are dropped.
type logQueue struct {
	lines     chan queuedLine
	isStalled atomic.Bool
	dropped   atomic.Int64
}

type queuedLine struct {
	text    []byte
	written chan struct{}
}

// newLogQueue returns one that lasts as long as the process.
func newLogQueue(out io.Writer) *logQueue {
	q := &logQueue{lines: make(chan queuedLine, maxQueuedLines)}
	go q.drain(out)
	return q
}

func (q *logQueue) Write(text []byte) (int, error) {
	line := queuedLine{bytes.Clone(text), make(chan struct{})}
	select {
	case q.lines <- line:
	default:
		q.dropped.Add(1)
		return len(text), nil
	}
	if !q.isStalled.Load() {
		select {
		case <-line.written:
		case <-time.After(logPatience):
			q.isStalled.Store(true)
		}
	}
	return len(text), nil
}

func (q *logQueue) drain(out io.Writer) {
	for line := range q.lines {
		_, _ = out.Write(line.text) // There is nowhere to report a failure.
		close(line.written)
		if len(q.lines) > 0 {
			continue
		}
		q.isStalled.Store(false)
		if dropped := q.dropped.Swap(0); dropped > 0 {
			go slog.Warn("the log was stalled, and lines were dropped", "lines", dropped)
		}
	}
}
