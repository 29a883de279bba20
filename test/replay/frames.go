package replay

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"os"
	"regexp"
	"slices"
)

// Go 1.26 compiles a method that is promoted from an embedded pointer as a jump. Under the race detector it
// first pushes a frame on the detector's stack, which nothing pops. Each hit in one of otter's caches
// calls such a method. A goroutine's stack therefore grows for ever, and the detector hashes all of it
// whenever that goroutine starts another. That took up to 72% of a test's time.
var leaksAFrame = regexp.MustCompile(`otter/.*\(\*Manager\[.*\]\)\.FromPointer$`)

// MendFrames takes that push out of a binary that was built with the race detector.
func MendFrames(path string) error {
	program, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	file, err := elf.NewFile(bytes.NewReader(program))
	if err != nil {
		return err
	}
	symbols, err := file.Symbols()
	if err != nil {
		return err
	}
	push := slices.IndexFunc(symbols, func(s elf.Symbol) bool { return s.Name == "runtime.racefuncenter" })
	if push < 0 || file.Machine != elf.EM_X86_64 {
		return nil
	}
	text := file.Section(".text")
	for _, s := range symbols {
		if !leaksAFrame.MatchString(s.Name) {
			continue
		}
		code := program[text.Offset+s.Value-text.Addr:][:s.Size]
		if !removeCall(code, s.Value, symbols[push].Value) {
			return fmt.Errorf("%s pushes no frame; see whether this version of Go still needs mending", s.Name)
		}
	}
	return os.WriteFile(path, program, 0o700)
}

// removeCall overwrites the call of callee in some code that lies at address.
func removeCall(code []byte, address, callee uint64) (wasFound bool) {
	const opcode = 0xe8
	nothing := []byte{0x0f, 0x1f, 0x44, 0x00, 0x00}
	for end := len(nothing); end <= len(code); end++ {
		call := binary.LittleEndian.AppendUint32([]byte{opcode}, uint32(callee-address-uint64(end)))
		if at := code[end-len(call) : end]; bytes.Equal(at, call) {
			copy(at, nothing)
			return true
		}
	}
	return false
}
