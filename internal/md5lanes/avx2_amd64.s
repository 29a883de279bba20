//go:build !purego

#include "textflag.h"

// A register has only eight lanes, and each step waits for the last. So two halves of
// eight lanes take their steps in turn. Y0 to Y3 hold the states of the first, and Y4 to Y7 those of the second.
// The stack holds one word of all sixteen blocks in each 64 bytes, from R8 on.
#define ONES Y15

// LOAD fetches four words of a lane, and those of the lane that is four further on.
#define LOAD(lane, word, low, whole) \
	MOVQ        (8*(lane))(SI), AX; \
	VMOVDQU     (4*word)(AX)(BX*1), low; \
	MOVQ        (8*(lane)+32)(SI), AX; \
	VINSERTI128 $1, (4*word)(AX)(BX*1), whole, whole

// WORDS puts four words of eight lanes on the stack.
#define WORDS(lane, word) \
	LOAD(lane+0, word, X8, Y8); \
	LOAD(lane+1, word, X9, Y9); \
	LOAD(lane+2, word, X10, Y10); \
	LOAD(lane+3, word, X11, Y11); \
	VPUNPCKLDQ  Y9, Y8, Y12; \
	VPUNPCKHDQ  Y9, Y8, Y13; \
	VPUNPCKLDQ  Y11, Y10, Y14; \
	VPUNPCKHDQ  Y11, Y10, Y11; \
	VPUNPCKLQDQ Y14, Y12, Y8; \
	VPUNPCKHQDQ Y14, Y12, Y9; \
	VPUNPCKLQDQ Y11, Y13, Y10; \
	VPUNPCKHQDQ Y11, Y13, Y11; \
	VMOVDQA     Y8, (64*word+4*lane)(R8); \
	VMOVDQA     Y9, (64*word+4*lane+64)(R8); \
	VMOVDQA     Y10, (64*word+4*lane+128)(R8); \
	VMOVDQA     Y11, (64*word+4*lane+192)(R8)

// These add the four rounds' functions to a. Each uses b as late as it can, since only that has to be waited for.
#define F(a, b, c, d) \
	VPXOR  c, d, Y8; \
	VPAND  b, Y8, Y8; \
	VPXOR  d, Y8, Y8; \
	VPADDD Y8, a, a

#define G(a, b, c, d) \
	VPANDN c, d, Y8; \
	VPADDD Y8, a, a; \
	VPAND  b, d, Y8; \
	VPADDD Y8, a, a

#define H(a, b, c, d) \
	VPXOR  c, d, Y8; \
	VPXOR  b, Y8, Y8; \
	VPADDD Y8, a, a

#define I(a, b, c, d) \
	VPXOR  ONES, d, Y8; \
	VPOR   b, Y8, Y8; \
	VPXOR  c, Y8, Y8; \
	VPADDD Y8, a, a

// HALF sets a to b + (a + word + sine + function(b, c, d)) rotated. The sine is in Y9.
#define HALF(function, a, b, c, d, offset, rotation) \
	VPADDD (offset)(R8), a, a; \
	VPADDD Y9, a, a; \
	function(a, b, c, d); \
	VPSLLD $rotation, a, Y8; \
	VPSRLD $(32-rotation), a, a; \
	VPOR   Y8, a, a; \
	VPADDD b, a, a

#define STEP(function, a, b, c, d, e, f, g, h, word, step, rotation) \
	VPBROADCASTD (4*(step))(DX), Y9; \
	HALF(function, a, b, c, d, 64*word, rotation); \
	HALF(function, e, f, g, h, 64*word+32, rotation)

#define STEPS(function, first, w0, w1, w2, w3, r0, r1, r2, r3) \
	STEP(function, Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y7, w0, first+0, r0); \
	STEP(function, Y3, Y0, Y1, Y2, Y7, Y4, Y5, Y6, w1, first+1, r1); \
	STEP(function, Y2, Y3, Y0, Y1, Y6, Y7, Y4, Y5, w2, first+2, r2); \
	STEP(function, Y1, Y2, Y3, Y0, Y5, Y6, Y7, Y4, w3, first+3, r3)

// ACCUMULATE adds a word of the state from before the block, and saves the sum in its place.
#define ACCUMULATE(offset, word) \
	VPADDD  offset(DI), word, word; \
	VMOVDQU word, offset(DI)

// func blocksAVX2(s *states, sources *[16]*byte, bytes int, sines *[64]uint32)
TEXT ·blocksAVX2(SB), 0, $1088-32
	MOVQ s+0(FP), DI
	MOVQ sources+8(FP), SI
	MOVQ bytes+16(FP), CX
	MOVQ sines+24(FP), DX
	XORL BX, BX
	LEAQ 63(SP), R8
	ANDQ $-64, R8

	VPCMPEQD ONES, ONES, ONES
	VMOVDQU  0(DI), Y0
	VMOVDQU  64(DI), Y1
	VMOVDQU  128(DI), Y2
	VMOVDQU  192(DI), Y3
	VMOVDQU  32(DI), Y4
	VMOVDQU  96(DI), Y5
	VMOVDQU  160(DI), Y6
	VMOVDQU  224(DI), Y7

block:
	MOVL $16, R9

readAhead:
	MOVQ       -8(SI)(R9*8), AX
	PREFETCHT1 512(AX)(BX*1)
	DECL       R9
	JNZ        readAhead

	WORDS(0, 0)
	WORDS(0, 4)
	WORDS(0, 8)
	WORDS(0, 12)
	WORDS(8, 0)
	WORDS(8, 4)
	WORDS(8, 8)
	WORDS(8, 12)

	STEPS(F, 0, 0, 1, 2, 3, 7, 12, 17, 22)
	STEPS(F, 4, 4, 5, 6, 7, 7, 12, 17, 22)
	STEPS(F, 8, 8, 9, 10, 11, 7, 12, 17, 22)
	STEPS(F, 12, 12, 13, 14, 15, 7, 12, 17, 22)

	STEPS(G, 16, 1, 6, 11, 0, 5, 9, 14, 20)
	STEPS(G, 20, 5, 10, 15, 4, 5, 9, 14, 20)
	STEPS(G, 24, 9, 14, 3, 8, 5, 9, 14, 20)
	STEPS(G, 28, 13, 2, 7, 12, 5, 9, 14, 20)

	STEPS(H, 32, 5, 8, 11, 14, 4, 11, 16, 23)
	STEPS(H, 36, 1, 4, 7, 10, 4, 11, 16, 23)
	STEPS(H, 40, 13, 0, 3, 6, 4, 11, 16, 23)
	STEPS(H, 44, 9, 12, 15, 2, 4, 11, 16, 23)

	STEPS(I, 48, 0, 7, 14, 5, 6, 10, 15, 21)
	STEPS(I, 52, 12, 3, 10, 1, 6, 10, 15, 21)
	STEPS(I, 56, 8, 15, 6, 13, 6, 10, 15, 21)
	STEPS(I, 60, 4, 11, 2, 9, 6, 10, 15, 21)

	ACCUMULATE(0, Y0)
	ACCUMULATE(64, Y1)
	ACCUMULATE(128, Y2)
	ACCUMULATE(192, Y3)
	ACCUMULATE(32, Y4)
	ACCUMULATE(96, Y5)
	ACCUMULATE(160, Y6)
	ACCUMULATE(224, Y7)
	ADDQ $64, BX
	CMPQ BX, CX
	JB   block

	VZEROUPPER
	RET
