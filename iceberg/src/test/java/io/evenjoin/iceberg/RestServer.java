package io.evenjoin.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringReader;
import java.io.StringWriter;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.commons.lang3.function.Failable;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.rest.RESTCatalogAdapter;
import org.apache.iceberg.rest.RESTCatalogServlet;

/** Iceberg's own REST servlet over HTTP on loopback. A test may lose, delay or refuse its next commit. */
final class RestServer implements AutoCloseable {
    record Reply(int status, String body) {
        /** The connection is closed without a reply. */
        static final Reply NONE = new Reply(0, "");

        static Reply error(int status, String type) {
            return new Reply(status, """
                    {"error": {"message": "Refused by the test", "type": "%s", "code": %d}}""".formatted(type, status));
        }
    }

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final AtomicReference<Function<Supplier<Reply>, Reply>> nextCommit = new AtomicReference<>(Supplier::get);
    private final RESTCatalogServlet servlet;
    private final HttpServer http;
    private volatile boolean stagesCreates = true;

    RestServer(Catalog catalog) throws IOException {
        System.setProperty("sun.net.httpserver.nodelay", "true");
        servlet = new RESTCatalogServlet(new RESTCatalogAdapter(catalog));
        http = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        http.createContext("/", this::handle);
        http.setExecutor(threads);
        http.start();
    }

    String uri() {
        return "http://127.0.0.1:" + http.getAddress().getPort();
    }

    /** @param fault is given the commit, to run now, later or never */
    void onNextCommit(Function<Supplier<Reply>, Reply> fault) {
        nextCommit.set(fault);
    }

    /** As the REST catalogs of Glue and S3 Tables do. */
    void refuseStagedCreates() {
        stagesCreates = false;
    }

    @Override
    public void close() {
        http.stop(0);
        threads.shutdownNow();
    }

    private void handle(HttpExchange call) throws IOException {
        try (call) {
            String body = new String(call.getRequestBody().readAllBytes(), UTF_8);
            Reply reply;
            if (body.contains("\"requirements\"")) {
                reply = nextCommit.getAndSet(Supplier::get).apply(() -> answer(call, body));
            } else if (body.contains("\"stage-create\":true") && !stagesCreates) {
                reply = Reply.error(400, "BadRequestException");
            } else {
                reply = answer(call, body);
            }
            if (!reply.equals(Reply.NONE)) {
                byte[] bytes = (call.getRequestMethod().equals("HEAD") ? "" : reply.body()).getBytes(UTF_8);
                call.sendResponseHeaders(reply.status(), bytes.length == 0 ? -1 : bytes.length);
                call.getResponseBody().write(bytes);
            }
        }
    }

    private Reply answer(HttpExchange call, String body) {
        ServletRequest request = proxy(HttpServletRequest.class, (method, given) -> switch (method) {
            case "getMethod" -> call.getRequestMethod();
            case "getRequestURI" -> call.getRequestURI().getRawPath();
            case "getReader" -> new BufferedReader(new StringReader(body));
            case "getParameterMap" -> Map.of();
            case "getHeaderNames" ->
                Collections.enumeration(call.getRequestHeaders().keySet());
            case "getHeader" -> call.getRequestHeaders().getFirst((String) given[0]);
            default -> null;
        });
        StringWriter text = new StringWriter();
        AtomicInteger status = new AtomicInteger(200);
        HttpServletResponse response = proxy(HttpServletResponse.class, (method, given) -> {
            if (method.equals("setStatus") && text.getBuffer().isEmpty()) {
                status.set((Integer) given[0]);
            }
            return method.equals("getWriter") ? new PrintWriter(text) : null;
        });
        Failable.run(() -> servlet.service(request, response));
        return new Reply(status.get(), text.toString());
    }

    private static <T> T proxy(Class<T> type, BiFunction<String, Object[], Object> methods) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (self, method, given) -> methods.apply(method.getName(), given)));
    }
}
