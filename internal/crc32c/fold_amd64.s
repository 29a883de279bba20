//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// The processor's own reading ahead stops at the end of each page.
#define AHEAD 2048

// FOLD moves sums forward by a stride, and adds the vector that lies there.
#define FOLD(sums, stride, there) \
	VPCLMULQDQ $0x11, stride, sums, Z10; \
	VPCLMULQDQ $0x00, stride, sums, sums; \
	VPTERNLOGQ $0x96, there, Z10, sums

// func fold(register uint32, p []byte, strides *[2]stride) uint32
TEXT ·fold(SB), NOSPLIT, $64-44
	MOVL register+0(FP), AX
	MOVQ p_base+8(FP), SI
	MOVQ p_len+16(FP), CX
	MOVQ strides+32(FP), BX
	VBROADCASTI32X4 0(BX), Z8
	VBROADCASTI32X4 16(BX), Z9

	// Z0 to Z3 have the same remainder as all the bytes before SI. CX are left.
	VMOVD     AX, X0
	VPXORQ    0(SI), Z0, Z0
	VMOVDQU64 64(SI), Z1
	VMOVDQU64 128(SI), Z2
	VMOVDQU64 192(SI), Z3
	JMP       advance

fourVectors:
	FOLD(Z0, Z8, 0(SI))
	FOLD(Z1, Z8, 64(SI))
	FOLD(Z2, Z8, 128(SI))
	FOLD(Z3, Z8, 192(SI))

advance:
	PREFETCHT0 AHEAD(SI)
	PREFETCHT0 (AHEAD+64)(SI)
	PREFETCHT0 (AHEAD+128)(SI)
	PREFETCHT0 (AHEAD+192)(SI)
	ADDQ       $256, SI
	SUBQ       $256, CX
	CMPQ       CX, $256
	JAE        fourVectors

	FOLD(Z0, Z9, Z1)
	FOLD(Z0, Z9, Z2)
	FOLD(Z0, Z9, Z3)

oneVector:
	PREFETCHT0 AHEAD(SI)
	CMPQ       CX, $64
	JB         reduce
	FOLD(Z0, Z9, 0(SI))
	ADDQ       $64, SI
	SUBQ       $64, CX
	JMP        oneVector

	// The CRC instruction takes the one vector that is left, and then the last bytes.
reduce:
	VMOVDQU64 Z0, 0(SP)
	VZEROUPPER
	XORL      AX, AX
	XORL      BX, BX

wordOfVector:
	CRC32Q 0(SP)(BX*8), AX
	INCL   BX
	CMPL   BX, $8
	JB     wordOfVector

lastWords:
	CMPQ   CX, $8
	JB     lastBytes
	CRC32Q 0(SI), AX
	ADDQ   $8, SI
	SUBQ   $8, CX
	JMP    lastWords

lastBytes:
	TESTQ  CX, CX
	JZ     end
	CRC32B 0(SI), AX
	INCQ   SI
	DECQ   CX
	JMP    lastBytes

end:
	MOVL AX, ret+40(FP)
	RET

// func prefetch(p []byte)
TEXT ·prefetch(SB), NOSPLIT, $0-24
	MOVQ p_base+0(FP), SI
	MOVQ p_len+8(FP), CX

line:
	PREFETCHT0 const_pageSize(SI)
	ADDQ       $64, SI
	SUBQ       $64, CX
	JG         line
	RET
