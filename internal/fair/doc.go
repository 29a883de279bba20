// Package fair shares a busy front-end among jobs, and holds projects to their limits.
//
// Left alone, a job's share of a front-end is its number of requests in flight, and one with
// thousands of clients makes every step of another wait behind all of them. So each request
// takes a Ticket, and may have to wait for it. None is refused.
//
//   - While only one job sends requests, none waits, unless its project has a limit.
//   - While several do, the work in progress is kept within a window. That shrinks while
//     the processors are busy, and grows while they are not: see window.go.
//   - When there is room, the job that has been served least for its weight goes next.
//   - The job that has last left some of its share unused may stretch the window. As it
//     goes in, so does as much of the others' work as keeps them level with it.
//
// Front-ends share themselves with no word to each other. Only to divide a project's
// limit do they tell each other what it uses: see limit.go.
package fair
