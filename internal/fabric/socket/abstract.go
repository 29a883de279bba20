package socket

import (
	"crypto/rand"
	"errors"
	"net"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// An abstract name has no owner, so any local user can take it while its listener is down. The listener
// then takes a stand-in: the name with a suffix that nobody can guess. Those who dial find that in the
// kernel's list of sockets, and believe only one that their own user or root has made.

const standInMark = "/stand-in/"

// ListenInstead listens on a stand-in for a name that is taken. It returns nil if the name is not abstract,
// or if this user or root already listens there or on a stand-in.
func ListenInstead(name string) (net.Listener, error) {
	if !isAbstract(name) {
		return nil, nil
	}
	if conn, err := Dial(name); err == nil {
		defer conn.Close()
		if isOurs(conn) {
			return nil, nil
		}
	}
	return net.Listen("unix", name+standInMark+rand.Text())
}

// Dial connects to a unix socket, or to its stand-in. The caller must still check who answers.
func Dial(name string) (net.Conn, error) {
	direct, err := net.Dial("unix", name)
	if !isAbstract(name) || (err == nil && isOurs(direct)) {
		return direct, err
	}
	for _, standIn := range standIns(name) {
		conn, dialErr := net.Dial("unix", standIn)
		if dialErr != nil {
			continue
		}
		if !isOurs(conn) {
			conn.Close()
			continue
		}
		if err == nil {
			direct.Close()
		}
		return conn, nil
	}
	return direct, err
}

func isAbstract(name string) bool { return strings.HasPrefix(name, "@") }

// standIns returns none if /proc is hidden.
func standIns(name string) (found []string) {
	list, _ := os.ReadFile("/proc/thread-self/net/unix")
	for field := range strings.FieldsSeq(string(list)) {
		if strings.HasPrefix(field, name+standInMark) {
			found = append(found, field)
		}
	}
	return found
}

func isOurs(conn net.Conn) bool {
	uid, err := PeerUser(conn.(*net.UnixConn))
	return err == nil && (uid == 0 || int(uid) == os.Geteuid())
}

// PeerUser returns the uid at the other end.
func PeerUser(conn *net.UnixConn) (uint32, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	var credentials *unix.Ucred
	controlErr := raw.Control(func(fd uintptr) {
		credentials, err = unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED)
	})
	if err := errors.Join(controlErr, err); err != nil {
		return 0, err
	}
	return credentials.Uid, nil
}
