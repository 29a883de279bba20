# From the root of the repository:  docker build -f deploy/Dockerfile -t shoal .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY cmd cmd
COPY internal internal
RUN CGO_ENABLED=0 go build -trimpath -o /shoal ./cmd/shoal

# The binary is static, and a front-end needs no file but its secrets.
FROM scratch
COPY --from=build /shoal /shoal
USER 65532:65532
EXPOSE 2049 9000 9002
ENTRYPOINT ["/shoal"]
