package fs_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"shoal/internal/fs"
)

const mib = 1 << 20

func noise(size int) []byte {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

// A readerFunc stands between the parts of an io.MultiReader.
type readerFunc func() error

func (f readerFunc) Read([]byte) (int, error) { return 0, f() }

type writerFunc func() error

func (f writerFunc) Write([]byte) (int, error) { return 0, f() }

// upload puts all of r through a.
func (s *scene) upload(key string, r io.Reader) error {
	d, err := s.a.Stage(s.Context(), r, -1, nil)
	if err != nil {
		return err
	}
	defer d.Discard()
	_, err = s.a.Put(s.Context(), root, bucket, key, d, fs.Label{}, nil)
	return err
}

func (s *scene) download(key string, w io.Writer) error {
	_, body, err := s.a.Get(s.Context(), root, bucket, key, func(o fs.Object) (int64, int64, error) { return 0, o.Size, nil })
	if err == nil {
		_, err = body.WriteTo(w)
	}
	return err
}

func (s *scene) expectObject(key string, want []byte) {
	var got bytes.Buffer
	if s.Must(s.download(key, &got)); !bytes.Equal(got.Bytes(), want) {
		s.Errorf("%s has %d bytes that are not the %d put", key, got.Len(), len(want))
	}
}

func TestADraftIsWholeHoweverItsDepositsWereBatched(t *testing.T) {
	play(t, func(s *scene) {
		data := noise(35*mib + 1)
		pause := readerFunc(func() error { time.Sleep(time.Minute); return io.EOF })
		broken := errors.New("the client has gone")
		for key, size := range map[string]int{"one batch": 3 * mib, "two batches": len(data)} {
			s.Must(s.upload(key, bytes.NewReader(data[:size])))
			s.expectObject(key, data[:size])
			if err := s.upload(key, io.MultiReader(bytes.NewReader(data[1:size]), iotest.ErrReader(broken))); !errors.Is(err, broken) {
				s.Errorf("%s: got %v", key, err)
			}
		}
		s.Must(s.upload("slow", io.MultiReader(bytes.NewReader(data[:2*mib+1]), pause, bytes.NewReader(data[2*mib+1:4*mib]))))
		s.expectObject("slow", data[:4*mib])
	})
}

func TestStalledStreamsDoNotHoldUpOthers(t *testing.T) {
	play(t, func(s *scene) {
		const moreThanThereAreTurns = 100
		data := noise(2 * mib)
		s.Must(s.upload("first", bytes.NewReader(data)))
		stalling, hangUp := context.WithCancel(s.Context())
		stall := func() error { <-stalling.Done(); return stalling.Err() }
		var stalled sync.WaitGroup
		for range moreThanThereAreTurns {
			stalled.Go(func() { s.upload("stalled", readerFunc(stall)) })
			stalled.Go(func() { s.download("first", writerFunc(stall)) })
		}
		time.Sleep(time.Second)
		start := time.Now()
		s.Must(s.upload("second", bytes.NewReader(data)))
		if s.expectObject("second", data); time.Since(start) > time.Second {
			s.Errorf("it took %v", time.Since(start))
		}
		hangUp()
		stalled.Wait()
	})
}
