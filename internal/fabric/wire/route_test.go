package wire

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"sync"
	"testing"
)

func listenAt(t *testing.T, address string) net.Listener {
	ln, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { ln.Close() })
	return ln
}

// connectTo returns both ends of a new connection.
func connectTo(t *testing.T, ln net.Listener) (dialer, listener net.Conn) {
	_, port, _ := net.SplitHostPort(ln.Addr().String())
	dialer, err := net.Dial("tcp", "127.0.0.1:"+port)
	if err == nil {
		listener, err = ln.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		dialer.Close()
		listener.Close()
	})
	return dialer, listener
}

// shakeHands returns the connections that each end is to use.
func shakeHands(t *testing.T, dialer, listener net.Conn) (greeted, admitted net.Conn) {
	return shakeHandsWith(t, NewCredentials([]byte("key"), false), dialer, listener)
}

func shakeHandsWith(t *testing.T, c *Credentials, dialer, listener net.Conn) (greeted, admitted net.Conn) {
	var greetErr error
	var greeting sync.WaitGroup
	greeting.Go(func() { greeted, greetErr = c.Greet(dialer, AnyTraffic) })
	admitted, _, err := c.Admit(listener)
	if greeting.Wait(); greetErr != nil || err != nil {
		t.Fatalf("the dialer got %v, and the listener %v", greetErr, err)
	}
	return greeted, admitted
}

// A listener on every address sees those of IPv4 in the form of IPv6.
func TestADirectConnectionIsNotEncrypted(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", ":0"} {
		dialer, listener := connectTo(t, listenAt(t, address))
		if greeted, admitted := shakeHands(t, dialer, listener); greeted != dialer || admitted != listener {
			t.Errorf("at %s, the ends are a %T and a %T", address, greeted, admitted)
		}
	}
}

// A stranger listens on a server's port while that restarts, and passes a front-end's handshake on.
func TestWhoeverRelaysAHandshakeCanReadAndSendNothing(t *testing.T) {
	for _, target := range []string{"another server", "the same address"} {
		t.Run(target, func(t *testing.T) {
			port := listenAt(t, "127.0.0.1:0")
			frontEnd, fromFrontEnd := connectTo(t, port)
			if target == "another server" {
				port = listenAt(t, "127.0.0.1:0")
			}
			toServer, server := connectTo(t, port)
			var overheard bytes.Buffer
			var relaying sync.WaitGroup
			relaying.Go(func() { io.Copy(toServer, io.TeeReader(fromFrontEnd, &overheard)) })
			go io.Copy(fromFrontEnd, toServer)
			greeted, admitted := shakeHands(t, frontEnd, server)

			secret := []byte("what only a holder of the key may read")
			greeted.Write(secret)
			got := make([]byte, len(secret))
			if _, err := io.ReadFull(admitted, got); err != nil || !bytes.Equal(got, secret) {
				t.Fatalf("the server got %q, and %v", got, err)
			}
			frontEnd.Close()
			if relaying.Wait(); bytes.Contains(overheard.Bytes(), secret) {
				t.Error("the stranger has read a request")
			}
			toServer.Write(encodeRequest(sample))
			toServer.Close()
			if n, _ := admitted.Read(got); n > 0 {
				t.Error("the server has taken the stranger's request")
			}
		})
	}
}

// A distantConn shows the addresses of two machines.
type distantConn struct {
	net.Conn
	local, remote net.Addr
}

func (c distantConn) LocalAddr() net.Addr  { return c.local }
func (c distantConn) RemoteAddr() net.Addr { return c.remote }

func connectTwoMachines(t *testing.T) (dialer, listener net.Conn) {
	dialer, listener = connectTo(t, listenAt(t, "127.0.0.1:0"))
	frontEnd, server := &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 40000}, &net.TCPAddr{IP: net.IPv4(192, 0, 2, 2), Port: 9100}
	return distantConn{dialer, frontEnd, server}, distantConn{listener, server, frontEnd}
}

// What is written to the bare socket stands for a forged packet.
func TestARequestThatIsMadeWithoutTheKeyIsNotTaken(t *testing.T) {
	dialer, listener := connectTwoMachines(t)
	greeted, admitted := shakeHands(t, dialer, listener)
	greeted.Write(encodeRequest(sample))
	dialer.Write(encodeRequest(sample))
	dialer.Close()
	requests := bufio.NewReader(admitted)
	take := func() error { return new(Request).Decode(requests, func(n int) []byte { return make([]byte, n) }) }
	if err := take(); err != nil {
		t.Fatalf("the front-end's own request: %v", err)
	}
	if take() == nil {
		t.Error("the server has taken a request that was made without the key")
	}
}

func TestAConnectionOverATrustedNetworkIsNotEncrypted(t *testing.T) {
	c := NewCredentials([]byte("key"), false)
	c.TrustsNetwork = true
	dialer, listener := connectTwoMachines(t)
	if greeted, admitted := shakeHandsWith(t, c, dialer, listener); greeted != dialer || admitted != listener {
		t.Errorf("the ends are a %T and a %T", greeted, admitted)
	}
}
