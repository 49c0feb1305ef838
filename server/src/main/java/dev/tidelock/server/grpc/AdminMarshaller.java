package dev.tidelock.server.grpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.tidelock.client.proto.AdminRequest;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.IOException;
import java.io.InputStream;

/** Reads an administrative request at the cost of its size. The usual way makes several copies of a deploy's JSON. */
final class AdminMarshaller implements MethodDescriptor.Marshaller<AdminRequest> {
    @Override
    public InputStream stream(AdminRequest request) {
        return request.toByteString().newInput();
    }

    @Override
    public AdminRequest parse(InputStream message) {
        try {
            ByteString whole = ByteString.readFrom(message);
            CodedInputStream in = CodedInputStream.newInstance(whole.newInput());
            AdminRequest.Builder request = AdminRequest.newBuilder();
            for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
                if (WireFormat.getTagWireType(tag) != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
                    in.skipField(tag);
                    continue;
                }
                int size = in.readRawVarint32();
                in.skipRawBytes(size);
                ByteString text = whole.substring(in.getTotalBytesRead() - size, in.getTotalBytesRead());
                switch (WireFormat.getTagFieldNumber(tag)) {
                    case AdminRequest.METHOD_FIELD_NUMBER -> request.setMethodBytes(text);
                    case AdminRequest.JSON_FIELD_NUMBER -> request.setJsonBytes(text);
                    case AdminRequest.ID_FIELD_NUMBER -> request.setIdBytes(text);
                    case AdminRequest.IF_VERSION_FIELD_NUMBER -> request.setIfVersionBytes(text);
                    default -> {}
                }
            }
            return request.build();
        } catch (IOException | IllegalArgumentException e) {
            throw Status.INVALID_ARGUMENT
                    .withDescription("the request is not an AdminRequest")
                    .asRuntimeException();
        }
    }
}
