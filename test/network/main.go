// Command network measures the bare network between machines, as the ceiling for a cluster's figures.
//
//	network -listen :9300
//	network -size 1048576 -streams 3 HOST:9300...
//
// Each stream sends a call of the given size, and waits for a reply of one byte.
package main

import (
	"bufio"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"sync/atomic"
	"time"
)

const lengthSize = 4

func main() {
	listen := flag.String("listen", "", "answer calls at this `address`")
	size := flag.Int("size", 1<<20, "bytes in a call")
	streams := flag.Int("streams", 3, "connections to each address")
	duration := flag.Duration("duration", 8*time.Second, "how long to call for")
	flag.Parse()
	if *listen != "" {
		log.Fatal(serve(*listen))
	}
	if flag.NArg() == 0 || *size < 0 {
		log.Fatal("give -listen, or the addresses to call and a size that is not negative")
	}
	var calls atomic.Int64
	for _, address := range flag.Args() {
		for range *streams {
			go func() { log.Fatal(call(address, *size, &calls)) }()
		}
	}
	time.Sleep(*duration)
	rate := float64(calls.Load()) / duration.Seconds()
	fmt.Printf("%.0f calls/s, %.0f MB/s\n", rate, rate*float64(*size)/1e6)
}

func serve(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	for {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		go answer(conn)
	}
}

func answer(conn net.Conn) {
	defer conn.Close()
	in := bufio.NewReaderSize(conn, 256<<10)
	var length [lengthSize]byte
	for {
		if _, err := io.ReadFull(in, length[:]); err != nil {
			return
		}
		if _, err := in.Discard(int(binary.BigEndian.Uint32(length[:]))); err != nil {
			return
		}
		if _, err := conn.Write(length[:1]); err != nil {
			return
		}
	}
}

// call returns only if it fails.
func call(address string, size int, calls *atomic.Int64) error {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	request, reply := make([]byte, lengthSize+size), make([]byte, 1)
	binary.BigEndian.PutUint32(request, uint32(size))
	for {
		if _, err := conn.Write(request); err != nil {
			return err
		}
		if _, err := conn.Read(reply); err != nil {
			return err
		}
		calls.Add(1)
	}
}
