<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tidelock</groupId>
    <artifactId>tidelock</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>tidelock-verify</artifactId>
  <dependencies>
    <dependency>
      <groupId>dev.tidelock</groupId>
      <artifactId>tidelock-model</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.cel</groupId>
      <artifactId>cel</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.tidelock</groupId>
      <artifactId>tidelock-treo</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
