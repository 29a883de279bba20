//go:build !purego

#include "textflag.h"

// Z0 to Z15 hold a block of each lane. These hold the four words of every lane's state.
#define A Z16
#define B Z17
#define C Z18
#define D Z19

#define LOAD(lane, block) \
	MOVQ       (8*lane)(SI), AX; \
	VMOVDQU32  (AX)(BX*1), block; \
	PREFETCHT1 512(AX)(BX*1)

// WORDS transposes the words within each quarter of four registers.
#define WORDS(a, b, c, d) \
	VPUNPCKLDQ  b, a, Z20; \
	VPUNPCKHDQ  b, a, Z21; \
	VPUNPCKLDQ  d, c, Z22; \
	VPUNPCKHDQ  d, c, Z23; \
	VPUNPCKLQDQ Z22, Z20, a; \
	VPUNPCKHQDQ Z22, Z20, b; \
	VPUNPCKLQDQ Z23, Z21, c; \
	VPUNPCKHQDQ Z23, Z21, d

// QUARTERS transposes the quarters of four registers.
#define QUARTERS(a, b, c, d) \
	VSHUFI32X4 $0x44, b, a, Z20; \
	VSHUFI32X4 $0xee, b, a, Z21; \
	VSHUFI32X4 $0x44, d, c, Z22; \
	VSHUFI32X4 $0xee, d, c, Z23; \
	VSHUFI32X4 $0x88, Z22, Z20, a; \
	VSHUFI32X4 $0xdd, Z22, Z20, b; \
	VSHUFI32X4 $0x88, Z23, Z21, c; \
	VSHUFI32X4 $0xdd, Z23, Z21, d

// These are the truth tables of the four rounds' functions, indexed by d, b and c.
#define F $0xb8
#define G $0xca
#define H $0x96
#define I $0x65

// STEP sets a to b + (a + word + sine + function(b, c, d)) rotated. Only b has to be waited for.
#define STEP(function, a, b, c, d, word, step, rotation) \
	VPADDD      word, a, a; \
	VPADDD.BCST (4*step)(DX), a, a; \
	VMOVDQA32   d, Z20; \
	VPTERNLOGD  function, c, b, Z20; \
	VPADDD      Z20, a, a; \
	VPROLD      $rotation, a, a; \
	VPADDD      b, a, a

#define STEPS(function, first, w0, w1, w2, w3, r0, r1, r2, r3) \
	STEP(function, A, B, C, D, w0, (first+0), r0); \
	STEP(function, D, A, B, C, w1, (first+1), r1); \
	STEP(function, C, D, A, B, w2, (first+2), r2); \
	STEP(function, B, C, D, A, w3, (first+3), r3)

// func blocksAVX512(s *states, sources *[16]*byte, bytes int, sines *[64]uint32)
TEXT ·blocksAVX512(SB), NOSPLIT, $0-32
	MOVQ s+0(FP), DI
	MOVQ sources+8(FP), SI
	MOVQ bytes+16(FP), CX
	MOVQ sines+24(FP), DX
	XORL BX, BX

	VMOVDQU32 0(DI), A
	VMOVDQU32 64(DI), B
	VMOVDQU32 128(DI), C
	VMOVDQU32 192(DI), D

block:
	LOAD(0, Z0)
	LOAD(1, Z1)
	LOAD(2, Z2)
	LOAD(3, Z3)
	LOAD(4, Z4)
	LOAD(5, Z5)
	LOAD(6, Z6)
	LOAD(7, Z7)
	LOAD(8, Z8)
	LOAD(9, Z9)
	LOAD(10, Z10)
	LOAD(11, Z11)
	LOAD(12, Z12)
	LOAD(13, Z13)
	LOAD(14, Z14)
	LOAD(15, Z15)

	// After this, each register has one word of all the blocks.
	WORDS(Z0, Z1, Z2, Z3)
	WORDS(Z4, Z5, Z6, Z7)
	WORDS(Z8, Z9, Z10, Z11)
	WORDS(Z12, Z13, Z14, Z15)
	QUARTERS(Z0, Z4, Z8, Z12)
	QUARTERS(Z1, Z5, Z9, Z13)
	QUARTERS(Z2, Z6, Z10, Z14)
	QUARTERS(Z3, Z7, Z11, Z15)

	VMOVDQA32 A, Z24
	VMOVDQA32 B, Z25
	VMOVDQA32 C, Z26
	VMOVDQA32 D, Z27

	STEPS(F, 0, Z0, Z1, Z2, Z3, 7, 12, 17, 22)
	STEPS(F, 4, Z4, Z5, Z6, Z7, 7, 12, 17, 22)
	STEPS(F, 8, Z8, Z9, Z10, Z11, 7, 12, 17, 22)
	STEPS(F, 12, Z12, Z13, Z14, Z15, 7, 12, 17, 22)

	STEPS(G, 16, Z1, Z6, Z11, Z0, 5, 9, 14, 20)
	STEPS(G, 20, Z5, Z10, Z15, Z4, 5, 9, 14, 20)
	STEPS(G, 24, Z9, Z14, Z3, Z8, 5, 9, 14, 20)
	STEPS(G, 28, Z13, Z2, Z7, Z12, 5, 9, 14, 20)

	STEPS(H, 32, Z5, Z8, Z11, Z14, 4, 11, 16, 23)
	STEPS(H, 36, Z1, Z4, Z7, Z10, 4, 11, 16, 23)
	STEPS(H, 40, Z13, Z0, Z3, Z6, 4, 11, 16, 23)
	STEPS(H, 44, Z9, Z12, Z15, Z2, 4, 11, 16, 23)

	STEPS(I, 48, Z0, Z7, Z14, Z5, 6, 10, 15, 21)
	STEPS(I, 52, Z12, Z3, Z10, Z1, 6, 10, 15, 21)
	STEPS(I, 56, Z8, Z15, Z6, Z13, 6, 10, 15, 21)
	STEPS(I, 60, Z4, Z11, Z2, Z9, 6, 10, 15, 21)

	VPADDD Z24, A, A
	VPADDD Z25, B, B
	VPADDD Z26, C, C
	VPADDD Z27, D, D
	ADDQ   $64, BX
	CMPQ   BX, CX
	JB     block

	VMOVDQU32 A, 0(DI)
	VMOVDQU32 B, 64(DI)
	VMOVDQU32 C, 128(DI)
	VMOVDQU32 D, 192(DI)
	VZEROUPPER
	RET
