"""The least client of NFS and NLM that the scripts here need."""
import random, socket, struct, time
def opaque(b): return struct.pack('>I', len(b)) + b + bytes(-len(b) % 4)
class Client:
    """Like a hard mount, it never gives up. It sends a call again when its connection breaks, or after 20 s."""
    def __init__(self, server, name='client', label=None, source=''):
        self.label = label or b'0@' + name.encode()  # as Linux labels the owner of a lock
        self.server, self.source, self.name, self.socket = server, source, name.encode(), None
        reply = self.call(100005, 3, 1, opaque(b'/b'))
        self.dir = reply[8:8 + reply[7]]
    def record(self, program, version, procedure, args):
        cred = bytes(4) + opaque(self.name) + bytes(12)
        m = struct.pack('>7I', random.getrandbits(32), 0, 2, program, version, procedure, 1) + opaque(cred) + bytes(8) + args
        return struct.pack('>I', 1 << 31 | len(m)) + m
    def call(self, *what):
        record = self.record(*what)
        while True:
            try:
                self.socket = self.socket or socket.create_connection((self.server, 2049), source_address=(self.source, 0) if self.source else None)
                self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack('qq', 20, 0))
                self.socket.sendall(record)
                (mark,) = struct.unpack('>I', self.socket.recv(4, socket.MSG_WAITALL))
                reply = self.socket.recv(mark & ~(1 << 31), socket.MSG_WAITALL)[24:]
                if reply[:4] != struct.pack('>I', 10008): return reply
            except (OSError, struct.error):
                self.socket = None
            time.sleep(0.01)
    def create(self, name):
        reply = self.call(100003, 3, 8, opaque(self.dir) + opaque(name.encode()) + bytes(28))
        return reply[12:12 + reply[11]]
    def write(self, file, offset, data):
        assert self.call(100003, 3, 7, opaque(file) + struct.pack('>QII', offset, len(data), 2) + opaque(data))[:4] == bytes(4)
    def read(self, file, offset, count):
        return self.call(100003, 3, 6, opaque(file) + struct.pack('>QI', offset, count))[104:]
    def whole(self, file): return opaque(self.name) + opaque(file) + opaque(self.label) + bytes(20)
    def lock(self, file, wait=False):
        status = self.call(100021, 4, 2, opaque(b'') + struct.pack('>II', wait, 1) + self.whole(file) + struct.pack('>II', 0, 3))[7]
        return {0: 'granted', 1: 'denied', 3: 'blocked'}[status]
    def unlock(self, file): self.call(100021, 4, 4, opaque(b'') + self.whole(file))
