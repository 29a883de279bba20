# From the root of the repository:  docker build -f deploy/Dockerfile --build-arg VERSION=1.2.0 -t shoal .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY cmd cmd
COPY internal internal
ARG VERSION
RUN CGO_ENABLED=0 go build -trimpath -tags grpcnotrace -ldflags "-X shoal/internal/fabric/release.version=$VERSION" -o /shoal ./cmd/shoal

# The binary is static, and neither a front-end nor the CSI driver needs any file but its secrets.
# A front-end needs CAP_NET_ADMIN, which Docker gives only to root: run it with --user 0 --cap-drop ALL --cap-add NET_ADMIN.
FROM scratch
COPY --from=build /shoal /shoal
USER 65532:65532
EXPOSE 2049 9000 9002
ENTRYPOINT ["/shoal"]
